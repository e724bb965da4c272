import contextlib
import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.admin.account_files import AccountRow, read_account_rows
from rollex.protocol.errors import RollexError

HEADER = "account,machines,reputation\n"
NOTE_HEADER = "account,machines,reputation,note\n"
EXPECTED = [AccountRow("Zoë 東", 2, 1000), AccountRow("007", 1500, 0)]


def read_text(tmp_path, text):
    (tmp_path / "accounts").write_bytes(text.encode())
    return read_account_rows(tmp_path / "accounts")


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "Zoë 東,2,1000\n007,1500,0\n",
        "\ufeffaccount,machines,reputation\r\n\r\nZoë 東,2,1000\r\n,,\r\n007,1500,0",
        "Registry\n\nAccount;Machines;Prior reputation\nZoe\u0308\u00a0東;2,0;1 000\n007;1.500;0\n",
        "Saturday, January 9, 2027\n" + HEADER + "Zoë 東,2,1000\n007,1500,0\n",
        "Exported on January 9, 2027, 10:00\n" + HEADER + "Zoë 東,2,1000\n007,1500,0\n",
        "Exported on January 9, 2027\n" + HEADER + "Zoë 東,2,1000\n007,1500,0\n",
        'note\treputation\t"account"\tmachines\nx\t1E+03\t Zoë 東 \t2.0\ny\t0\t007\t1,500\n',
        'account,"place (city, country)",machines,reputation,year\n'
        'Zoë 東,"Oslo, Norway",2,1000,2021\n007,,1500,0,2026\n',
        'account,"two\nlines",machines,reputation\nZoë 東,"a\nb",2,1000\n007,,1500,0\n',
        '{"account": "Zoë 東", "machines": 2, "reputation": 1e3}\r\n\r\n'
        '{"Account": "007", "machines": "1,500", "prior_reputation": 0}',
    ],
)
def test_files_as_people_save_them_read_the_same(tmp_path, text):
    assert read_text(tmp_path, text) == EXPECTED


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("a,1,2\n", ":1: no line is a header"),
        (HEADER, ":1: the file has no accounts"),
        (HEADER + "a,1,2\n\nb,1.5,2\n", ":4: machines '1.5' is not a whole number"),
        ("Registry,,\n42lab,2,300\n" + HEADER + "b,1,2\n", ":2: this row is above the header"),
        ("Alice,3\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("Alice,1.000,2.000\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("Alice, 2000,\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("Alice, 2000, 2000\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("Smith, John, Jr,3,300\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("marco 1, 2000,\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        ("Alice,3,\n" + HEADER + "b,1,2\n", ":1: this row is above the header"),
        (HEADER + "a,-1,2\n", ":2: machines '-1'"),
        (HEADER + "a,1,NaN\n", ":2: reputation 'NaN'"),
        (HEADER + "a,1,2.000\n", ":2: reputation '2.000' is ambiguous"),
        (HEADER + "a,1\n", ":2: reputation is missing"),
        (HEADER + "a,1,1,000\n", ":2: 4 cells under 3 columns"),
        (NOTE_HEADER + 'a,1,2,\nb,1,2,"open\nc,1,2,\n', ":3: not valid CSV"),
        (NOTE_HEADER + 'a,1,2,"open\nb,1,2,\nc,1,2,"closed"\n', ":2: not valid CSV"),
        ('{"account": "a", "name": "A B", "machines": 1, "reputation": 1}', "['account', 'name']"),
        ('{"account": "a", "machines": 1, "machines": 2, "reputation": 1}', ":1: each of the keys"),
        (HEADER + "a#1,1,2\n", ":2: account 'a#1'"),
        (HEADER + "@ana,1,2\n=D2,1,2\n", ":3: account '=D2' would be a formula"),
        (HEADER + "+WEBSERVICE(D2),1,2\n", ":2: account '+WEBSERVICE(D2)' would be a formula"),
        (HEADER + "a\x1b[2J,1,2\n", "contains a control character"),
        (HEADER + "a,1,2\na,3,4\n", ":3: account 'a' is also on line 2"),
        (HEADER + "a,1,2\nb,3,4\nTotal,4,6\n", ":4: 'Total' is a row of totals"),
        ('{"account": "a", "machines": true, "reputation": 1}', ":1: machines True"),
        ('{"account": "\\ud800", "machines": 1, "reputation": 1}', ":1: account '\\ud800'"),
        ('{"account": "a", "machines": 1, "reputation": 1}\n[]', ":2: expected a JSON object"),
    ],
)
def test_a_bad_row_is_reported_by_line_and_value(tmp_path, text, message):
    with pytest.raises(RollexError, match=re.escape(message)):
        read_text(tmp_path, text)


def test_another_encoding_must_be_named(tmp_path):
    path = tmp_path / "accounts.csv"
    path.write_text(HEADER + "Zoë,1,2\n", encoding="cp1252")
    with pytest.raises(RollexError, match="--encoding"):
        read_account_rows(path)
    assert read_account_rows(path, "cp1252") == [AccountRow("Zoë", 1, 2)]


@given(st.sampled_from(["", HEADER, "{"]), st.text('a1,.;"e-+ \r\n\0{}:') | st.text())
def test_any_text_gives_rows_or_a_typed_error(tmp_path_factory, prefix, text):
    with contextlib.suppress(RollexError):
        assert read_text(tmp_path_factory.getbasetemp(), prefix + text)
