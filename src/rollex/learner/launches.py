"""Tells a supervisor's restart of a trainer from a new launch, which alone may replace another."""

import os
import secrets
from pathlib import Path

from blake3 import blake3

# A supervisor sets one of these: to a text that all restarts of a launch share, or to the path of a
# file that it keeps only across those.
LAUNCH_ID_VARIABLE, LAUNCH_FILE_VARIABLE = "ROLLEX_LAUNCH_ID", "ROLLEX_LAUNCH_FILE"


def read_launch_id() -> int | None:
    """Return None without such a supervisor. The first call of a launch fills the file."""
    text = os.environ.get(LAUNCH_ID_VARIABLE)
    if not text and (path := os.environ.get(LAUNCH_FILE_VARIABLE)):
        with Path(path).open("a+", encoding="utf-8") as file:
            if not file.tell():
                file.write(secrets.token_hex(16))
            file.seek(0)
            text = file.read()
    return int.from_bytes(blake3(os.fsencode(text)).digest(7)) if text else None
