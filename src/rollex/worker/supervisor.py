"""What autostart runs: `python -m rollex.worker.supervisor DIRECTORY`.

It gives every system the same restart rule and log file. It loads no compiled package, since
Windows would keep an upgrade from replacing one.
"""

import contextlib
import json
import logging
import os
import random
import signal
import subprocess
import sys
import threading
import time
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any

import filelock

LOCK_FILE_NAME = "supervisor.lock"
# While it exists, the worker and its supervisor exit.
STOP_FILE_NAME = "rollex-stop"
LOG_FILE_NAME = "rollex-worker.log"
SETTINGS_FILE_NAME = "settings.json"
# The variables of the shell in which autostart was turned on, such as its proxies.
ENVIRONMENT_FILE_NAME = "rollex-autostart.json"
RESTART_DELAY_S = 30.0
# After exit code 2 or 3. The volunteer may upgrade, or the operator may lower the minimum release.
REFUSAL_RESTART_DELAY_S = 3600.0
_POLL_INTERVAL_S = 0.25
_MAX_LOG_BYTES = 5 * 10**6

logger = logging.getLogger("rollex.worker.supervisor")


def build_module_command(module: str, *arguments: str, has_console: bool = True) -> list[str]:
    """On Windows, python.exe needs a console, and pythonw.exe has none."""
    program = Path(sys.executable)
    if sys.platform == "win32":
        program = program.with_name("python.exe" if has_console else "pythonw.exe")
    return [str(program), "-P", "-m", module, *arguments]


class Supervisor:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._has_signal = False

    def handle_signal(self, *_arguments: object) -> None:
        self._has_signal = True

    def run(self) -> None:
        """Restart the worker until it exits with 0, or until a signal or the stop file."""
        while not self._is_stopping():
            settings = self._read_settings()
            if (exit_code := self._run_worker()) == 0:
                return
            delay_s = REFUSAL_RESTART_DELAY_S if exit_code in (2, 3) else RESTART_DELAY_S
            # A whole fleet is refused at once when the minimum release rises.
            delay_s *= random.uniform(0.5, 1)
            logger.info("the worker exited with %d; the next start is in %d s", exit_code, delay_s)
            restart_at = time.monotonic() + delay_s
            while time.monotonic() < restart_at and not self._is_stopping():
                time.sleep(_POLL_INTERVAL_S)
                # A limit may have been the cause, and `rollex worker set` may have changed it.
                if self._read_settings() != settings:
                    break

    def _read_settings(self) -> bytes | None:
        with contextlib.suppress(OSError):
            return (self._directory / SETTINGS_FILE_NAME).read_bytes()
        return None

    def _is_stopping(self) -> bool:
        return self._has_signal or (self._directory / STOP_FILE_NAME).exists()

    def _run_worker(self) -> int:
        # Without this file the worker could bypass a proxy, so an error in it starts no worker.
        variables = json.loads((self._directory / ENVIRONMENT_FILE_NAME).read_bytes())
        options: dict[str, Any] = {"creationflags": getattr(subprocess, "CREATE_NO_WINDOW", 0)}
        with subprocess.Popen(
            build_module_command("rollex", "worker", f"--data-dir={self._directory}"),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=os.environ | variables | {"PYTHONIOENCODING": "utf-8"},
            encoding="utf-8",
            errors="replace",
            **options,
        ) as process:
            reader = threading.Thread(target=_copy_output, args=[process])
            reader.start()
            while process.poll() is None:
                if self._has_signal:
                    process.terminate()
                    process.wait()
                time.sleep(_POLL_INTERVAL_S)
            reader.join()
        return process.returncode


def _copy_output(process: "subprocess.Popen[str]") -> None:
    for line in process.stdout or ():
        logger.info("%s", line.rstrip())


def main() -> None:
    directory = Path(sys.argv[1])
    supervisor = Supervisor(directory)
    signal.signal(signal.SIGTERM, supervisor.handle_signal)
    # The wait outlasts another process's test of the lock.
    lock = filelock.FileLock(directory / LOCK_FILE_NAME, timeout=2)
    with contextlib.suppress(filelock.Timeout), lock:
        (directory / STOP_FILE_NAME).unlink(missing_ok=True)
        handler = RotatingFileHandler(directory / LOG_FILE_NAME, "a", _MAX_LOG_BYTES, 1, "utf-8")
        logging.basicConfig(level=logging.INFO, format="%(message)s", handlers=[handler])
        try:
            supervisor.run()
        except Exception:
            logger.exception("the supervisor failed; run `rollex worker autostart` again")
            raise


if __name__ == "__main__":
    main()
