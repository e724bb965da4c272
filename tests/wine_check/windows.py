"""A Windows CPython with pipx, in a Wine prefix of its own."""

import os
import subprocess
import threading
from pathlib import Path, PureWindowsPath

PYTHON_VERSION = "3.12"
# Wine 8.0 lacks this library, which packages written in Rust need.
RANDOM_LIBRARY_DEFINITION = """\
LIBRARY bcryptprimitives.dll
EXPORTS
ProcessPrng = advapi32.SystemFunction036
"""


def convert_path(path):
    return str(PureWindowsPath("Z:", path))


class Windows:
    def __init__(self, directory: Path):
        self.directory = directory
        self.python_path = directory / "python" / "python.exe"
        # Wine reports success for the symbolic link in PIPX_BIN_DIR, but creates none.
        self.rollex_path = directory / "pipx/venvs/rollex/Scripts/rollex.exe"
        self.variables = os.environ | {
            "WINEPREFIX": str(directory / "prefix"),
            "WINEDEBUG": "-all",
            # NumPy needs functions that Wine's C runtime lacks. The others would open dialogs.
            "WINEDLLOVERRIDES": "ucrtbase=n,b;mscoree=;mshtml=;winedbg.exe=",
            "WINEPATH": ";".join(convert_path(directory / p) for p in ("python", "python/Scripts")),
            "PIPX_HOME": convert_path(directory / "pipx"),
            "PIPX_BIN_DIR": convert_path(directory / "bin"),
            "PYTHONIOENCODING": "utf-8",
            "LC_ALL": "C.UTF-8",
        }

    def install_python(self):
        root = self.python_path.parent
        if (root / "Scripts" / "pipx.exe").exists():
            return
        command = ["micromamba", "create", "--yes", "--quiet", "--prefix", root]
        command += ["--platform=win-64", "--channel=conda-forge", f"python={PYTHON_VERSION}"]
        subprocess.run(command, check=True)
        # It has packages for Linux's layout, and differs from `Lib` only by case.
        subprocess.run(["rm", "-rf", root / "lib"], check=True)
        # Wine's WMI makes `platform` crash, which works without it.
        (root / "DLLs" / "_wmi.pyd").unlink(missing_ok=True)
        # Wine lacks this function, and `shutil` works without it.
        (root / "Lib/site-packages/wine.pth").write_text("import _winapi; del _winapi.CopyFile2\n")
        self.run_program("winecfg", "-v", "win10")
        system_directory = self.directory / "prefix/drive_c/windows/system32"
        if not (library_path := system_directory / "bcryptprimitives.dll").exists():
            (definition_path := self.directory / "random.def").write_text(RANDOM_LIBRARY_DEFINITION)
            link_command = ["x86_64-w64-mingw32-ld", "--shared", "-e", "0", "-o", library_path]
            subprocess.run([*link_command, definition_path], check=True)
        self.run_program(self.python_path, "-m", "ensurepip")
        self.run_program(self.python_path, "-m", "pip", "install", "pipx")

    def start_program(self, log_path, *command):
        """Python under Wine cannot start with a Linux file as its output, so a thread copies it."""
        process = subprocess.Popen(
            ["wine", *map(str, command)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=self.variables,
            cwd=self.directory,
        )
        log = log_path.open("ab", buffering=0)
        process.reader = threading.Thread(target=log.writelines, args=[process.stdout], daemon=True)
        process.reader.start()
        return process

    def run_program(self, *command, exit_code=0):
        (log_path := self.directory / "command.log").unlink(missing_ok=True)
        process = self.start_program(log_path, *command)
        actual_code = process.wait(900)
        # Wine's services may keep the pipe open.
        process.reader.join(2)
        output = log_path.read_text(errors="replace")
        assert actual_code == exit_code, f"{command} exited with {actual_code}:\n{output}"
        return output

    def stop_programs(self):
        """End every process of this prefix, and of no other."""
        subprocess.run(["wineserver", "--kill"], env=self.variables, check=False)
