"""Runs the Windows worker under Wine against a Linux cluster. See README.md."""

import argparse
import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rollex.protocol.run import get_release
from tests.wine_check.windows import Windows, convert_path

REPOSITORY = Path(__file__).resolve().parents[2]
ROLLEX_COMMAND = (sys.executable, "-m", "rollex")
LATER_RELEASE = "99.0.0"
VERSION_COUNT = 3
RUN_KEY = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run"
# The launcher rollex.exe hides the worker's process ID.
WORKER_SCRIPT = "import os, rollex.cli.main as cli; print(os.getpid(), flush=True); cli.main()"


def wait_until(description, condition, timeout_s=900):
    started_at = time.monotonic()
    while not (result := condition()):
        assert time.monotonic() - started_at < timeout_s, f"timeout: {description}"
        time.sleep(1)
    print(f"ok after {time.monotonic() - started_at:.0f} s: {description}", flush=True)
    return result


def build_wheel(directory, release):
    """Return the URL, for Windows, of this checkout's wheel with the version `release`."""
    source = directory / f"source-{release}"
    shutil.copytree(REPOSITORY / "src", source / "src")
    shutil.copy(REPOSITORY / "README.md", source)
    text = (REPOSITORY / "pyproject.toml").read_text()
    (source / "pyproject.toml").write_text(text.replace(f'"{get_release()}"', f'"{release}"', 1))
    subprocess.run(
        [sys.executable, "-m", "hatchling", "build", "-t", "wheel"], cwd=source, check=True
    )
    [wheel_path] = (source / "dist").iterdir()
    return f"file:///Z:{wheel_path}"


class Check:
    def __init__(self, windows, directory):
        self.windows = windows
        self.directory = directory
        # Users' names have spaces and other scripts.
        self.worker_directory = directory / "доброволец 1"
        self.directory_flag = f"--data-dir={convert_path(self.worker_directory)}"
        self.log_path = directory / "worker.log"

    @contextlib.contextmanager
    def start_cluster(self, model):
        """Yield the invite. The Windows worker is the only one."""
        examples, log_path = REPOSITORY / "examples", self.directory / "cluster.log"
        problems_command = [sys.executable, examples / "word_problems.py", "demo-llm"]
        subprocess.run(problems_command, cwd=self.directory, check=True)
        settings = {
            "run.policy.options.model": json.dumps(model),
            "run.verification.min_audit_rate": 1.0,
            "verifier.core_count": 1,
        }
        command = [*ROLLEX_COMMAND, "up", "--data-dir=cluster", "--workers=0"]
        command += [f"--config={examples / 'word_problems.toml'}"]
        command += [f"--set={key}={value}" for key, value in settings.items()]
        command += [f"--trainer={examples / 'train_huggingface.py'} --until-version 1000"]
        with log_path.open("w") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        try:
            yield wait_until("invite", lambda: re.search(r"rollex1-\S+", log_path.read_text()))[0]
        finally:
            process.terminate()
            process.wait()

    def run_operator(self, *arguments):
        command = [*ROLLEX_COMMAND, *arguments, "--config=cluster"]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def run_volunteer(self, *arguments, exit_code=0):
        command = (self.windows.rollex_path, *arguments, self.directory_flag)
        return self.windows.run_program(*command, exit_code=exit_code)

    def get_machine(self):
        return next(iter(json.loads(self.run_operator("account", "machines", "--json"))), {})

    def get_status(self):
        path = self.worker_directory / "status.json"
        return json.loads(path.read_text())["status"] if path.exists() else {}

    def check_training(self, invite):
        """Return the process, and the worker's process ID on Windows."""
        python_path = self.windows.rollex_path.with_name("python.exe")
        process = self.windows.start_program(
            self.log_path,
            *(python_path, "-c", WORKER_SCRIPT, "worker", self.directory_flag),
            *(f"--invite={invite}", "--cores=2", "--dedicated", "--serve-weights"),
        )

        def has_trained():
            assert process.poll() is None, self.log_path.read_text()
            return (self.get_status().get("installed_version") or 0) >= VERSION_COUNT

        wait_until(f"the worker has version {VERSION_COUNT}", has_trained)
        print(self.run_volunteer("worker", "status"), self.run_volunteer("doctor"), sep="")
        return process, int(re.search(r"^\d+$", self.log_path.read_text(), re.MULTILINE)[0])

    def check_controls(self, process, pid):
        self.run_volunteer("worker", "set", "--cores=1", "--batch-size=4")
        wait_until(
            "the new limits apply",
            lambda: (
                (status := self.get_status())["accepted_count"]
                and "threads in each: 1, samples at once: 4" in (status["engine"] or "")
            ),
        )
        self.run_volunteer("worker", "pause")
        wait_until("the worker pauses", lambda: "paused" in self.get_status()["activity"])
        self.run_volunteer("worker", "resume")
        wait_until("the worker resumes", lambda: "paused" not in self.get_status()["activity"])
        script_path = Path(__file__).with_name("console.py")
        self.windows.run_program(self.windows.python_path, convert_path(script_path), pid)
        assert process.wait(60) == 0, self.log_path.read_text()
        assert not self.get_machine()["is_online"], "CTRL_CLOSE_EVENT left the session open"

    def check_autostart_and_upgrade(self):
        self.run_volunteer("worker", "autostart")
        assert "rollex.worker.supervisor" in self.windows.run_program("reg", "query", RUN_KEY)
        wait_until("autostart runs the worker", lambda: self.get_machine()["is_online"])
        package_flag = f"--package={build_wheel(self.directory, LATER_RELEASE)}"
        self.run_operator("run", "release", LATER_RELEASE, package_flag, "--minimum=99")
        error_path = self.worker_directory / "rollex-error.txt"
        wait_until("the minimum release ends the worker", error_path.exists)
        command = self.run_volunteer("worker", "status", exit_code=1).splitlines()[-1]
        print(f"the worker prints: {command}")
        (script_path := self.directory / "upgrade.bat").write_text(command)
        self.windows.run_program("cmd", "/c", convert_path(script_path))
        self.run_volunteer("worker", "autostart")
        wait_until(
            "the later release joins", lambda: self.get_machine()["release"] == LATER_RELEASE
        )
        self.run_volunteer("worker", "autostart", "--off")
        assert "rollex" not in self.windows.run_program("reg", "query", RUN_KEY)
        assert "no worker is running" in self.run_volunteer("worker", "status", exit_code=1)

    def check_audits(self):
        machine = self.get_machine()
        print({key: machine[key] for key in ("consumed_count", "passed_audit_count", "is_banned")})
        assert machine["passed_audit_count"] >= machine["consumed_count"] > 0
        assert not machine["is_banned"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    arguments = parser.parse_args()
    root = arguments.directory.resolve()
    shutil.rmtree(directory := root / "wine-check-run", ignore_errors=True)
    directory.mkdir(parents=True)
    windows = Windows(root)
    check = Check(windows, directory)
    try:
        windows.install_python()
        requirement = f"rollex @ {build_wheel(directory, get_release())}"
        if windows.rollex_path.exists():
            pip_arguments = ("install", "--force-reinstall", "--no-deps", requirement)
            windows.run_program("pipx", "runpip", "rollex", *pip_arguments)
        else:
            windows.run_program("pipx", "install", requirement)
        with check.start_cluster(arguments.model) as invite:
            check.check_controls(*check.check_training(invite))
            check.check_autostart_and_upgrade()
            check.check_audits()
    finally:
        windows.stop_programs()
    print("PASS")


if __name__ == "__main__":
    main()
