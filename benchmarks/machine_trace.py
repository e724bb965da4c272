"""Records where one machine of a `rollex bench run --hosts` spends its time, once a second.

    python -m benchmarks.machine_trace PART_DIRECTORY trace.jsonl.gz

Each line has the wall-clock time and cumulative counters: the machine's CPU, network, disk and
pressure counters, and each process's time on a core and in the run queue. Every third line also
has each role's Prometheus metrics. It ends when the part's processes have exited.
"""

import contextlib
import gzip
import json
import ssl
import sys
import time
import urllib.request
from itertools import count
from pathlib import Path
from typing import Any

import psutil

from rollex.cluster.config.credentials import Credential
from rollex.cluster.config.schema import load_config
from rollex.cluster.monitoring import load_admin_token

INTERVAL_S = 1.0
METRICS_EVERY_LINES = 3
METRICS_TIMEOUT_S = 0.3
# The trace ends after this many lines without a process of the part.
MAX_EMPTY_LINE_COUNT = 60


def find_processes(control_directory: Path) -> dict[int, str]:
    """Return the names of the part's processes by ID. A child has its parent's name and a `+`."""
    names = {}
    for process in psutil.process_iter(["cmdline"]):
        for argument in process.info["cmdline"] or []:
            if Path(argument).parent == control_directory:
                with contextlib.suppress(psutil.Error):
                    name = names.setdefault(process.pid, Path(argument).stem)
                    names |= {child.pid: f"{name}+" for child in process.children(recursive=True)}
    return names


def read_thread_times(process_id: int) -> list[float]:
    """Return seconds on a core and in the run queue: of the main thread, then of the others."""
    times_s = [0.0] * 4
    for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            offset = 0 if path.parent.name == str(process_id) else 2
            for index, nanoseconds in enumerate(path.read_text().split()[:2]):
                times_s[offset + index] += int(nanoseconds) / 1e9
    return [round(time_s, 3) for time_s in times_s]


def read_metrics(spec_path: Path) -> dict[str, float]:
    """Return the metrics of the role in `spec_path`, or none if it does not answer in time."""
    metrics = {}
    with contextlib.suppress(OSError, ValueError, StopIteration):
        spec = json.loads(spec_path.read_text())
        port = next(v for key, v in spec.get("overrides", {}).items() if key.startswith("admin."))
        config = load_config(spec["config_path"])
        context = ssl.create_default_context(
            cafile=config.credentials_directory / Credential.CA_CERTIFICATE
        )
        # The certificate names the machine, and not its listening address.
        context.check_hostname = False
        request = urllib.request.Request(
            f"https://{config.listen_host}:{port}/metrics",
            headers={"Authorization": f"Bearer {load_admin_token(config)}"},
        )
        with urllib.request.urlopen(request, timeout=METRICS_TIMEOUT_S, context=context) as reply:
            for line in reply.read().decode().splitlines():
                if line.startswith("rollex_") and "_created" not in line:
                    name, _, value = line.removeprefix("rollex_").rpartition(" ")
                    metrics[name] = float(value)
    return metrics


def read_machine_counters() -> dict[str, Any]:
    disk = psutil.disk_io_counters()
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return {
        "retransmission_count": int(tcp["RetransSegs"]),
        "cpu": psutil.cpu_times()._asdict(),
        "network": {
            name: [counters.bytes_sent, counters.bytes_recv]
            for name, counters in psutil.net_io_counters(pernic=True).items()
        },
        "disk": disk._asdict() if disk else {},
        # Unlike psutil's counters, these include discards and flushes.
        "block_devices": {
            path.parent.name: [int(field) for field in path.read_text().split()]
            for path in Path("/sys/block").glob("[nsv]*/stat")
        },
        "pressure_us": {
            path.name: int(path.read_text().split()[4].removeprefix("total="))
            for path in Path("/proc/pressure").glob("*")
            if path.name != "irq"
        },
    }


def record_trace(part_directory: Path, output_path: Path) -> None:
    control_directory = part_directory.absolute() / "control"
    empty_line_count = 0
    with gzip.open(output_path, "wt") as output:
        for line_index in count():
            names = find_processes(control_directory)
            line = {"time": time.time(), **read_machine_counters()}
            line["processes"] = {
                process_id: [name, *read_thread_times(process_id)]
                for process_id, name in names.items()
            }
            if line_index % METRICS_EVERY_LINES == 0:
                paths = control_directory.glob("*.json")
                line["metrics"] = {path.stem: read_metrics(path) for path in paths}
            print(json.dumps(line), file=output, flush=True)
            empty_line_count = 0 if names else empty_line_count + 1
            if empty_line_count > MAX_EMPTY_LINE_COUNT:
                return
            time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


if __name__ == "__main__":
    record_trace(Path(sys.argv[1]), Path(sys.argv[2]))
