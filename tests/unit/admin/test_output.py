import json
import logging
import sys

from rollex.cli.output import print_table
from rollex.cluster.logs import JsonFormatter


def test_a_name_cannot_drive_the_terminal_or_add_a_row(capsys):
    print_table(["NAME", "ONLINE"], [("\x1b[2J\nZoë", True), ("x", None)])
    assert capsys.readouterr().out.splitlines() == [
        "NAME          ONLINE",
        r"\x1b[2J\nZoë  yes",
        "x             -",
    ]


def test_a_log_record_is_one_json_line_with_its_extra_fields_and_exception():
    try:
        raise ValueError("cause")
    except ValueError:
        record = logging.getLogger("rollex.x").makeRecord(
            "rollex.x", logging.ERROR, "", 0, "a\n%s", ("b",), sys.exc_info(), extra={"step": 3}
        )
    [line] = JsonFormatter("gateway").format(record).splitlines()
    fields = json.loads(line)
    assert (
        fields.items()
        >= {"level": "error", "role": "gateway", "message": "a\nb", "step": 3}.items()
    )
    assert "ValueError: cause" in fields["exception"]
