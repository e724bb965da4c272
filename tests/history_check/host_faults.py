"""What the faults `jump_clock` and `fill_worker_disk` need of the host."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

LIBFAKETIME_PATH = os.environ.get("LIBFAKETIME_PATH") or next(
    Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None
)
NAMESPACE_FAULTS = ["fill_worker_disk", "jump_clock"]
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]
WORKER_DISK_SIZE = "16g"
# libfaketime 0.9.10 applies its offset to the monotonic deadline of `time.sleep`.
SLEEP_PATCH = "import select, time\ntime.sleep = lambda s: select.select((), (), (), s) and None\n"


def list_unsupported_faults():
    probe = [*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", "/tmp"]
    can_mount = shutil.which("unshare") and not subprocess.run(probe, check=False).returncode
    return ["jump_clock"] * (not LIBFAKETIME_PATH) if can_mount else NAMESPACE_FAULTS


def enter_mount_namespace():
    """Execute this program again, so that its mounts are private and end with it."""
    if not os.environ.get("HAS_MOUNT_NAMESPACE"):
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", [*UNSHARE_COMMAND, sys.executable, *sys.argv])
    # libfaketime leaves two files there for each process that is killed.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


@contextlib.contextmanager
def mount_disk(path):
    path.mkdir(parents=True)
    options = f"size={WORKER_DISK_SIZE}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def resize_disk(path, size):
    """Return False if more than `size` is in use."""
    command = ["mount", "--options-mode", "ignore", "-o", f"remount,size={size}", path]
    return not subprocess.run(command, check=False, capture_output=True).returncode


def build_clock_environment(offset_path):
    """The process reads its wall clock's offset from `offset_path` once a second."""
    if not offset_path.exists():
        set_clock_offset(offset_path, 0)
    return {
        "LD_PRELOAD": str(LIBFAKETIME_PATH),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        # Otherwise threads that wait for the GIL spin.
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def set_clock_offset(offset_path, offset_s):
    offset_path.with_suffix(".partial").write_text(f"{offset_s:+d}\n")
    offset_path.with_suffix(".partial").rename(offset_path)
