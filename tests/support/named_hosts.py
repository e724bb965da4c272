"""A cluster from `rollex init`, with loopback addresses as its machines."""

import contextlib
import json
import signal

from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.supervisor import ROLLEX_COMMAND, Process, Supervisor
from rollex.protocol.roles import LIMITED_ROLES
from rollex.transport.addresses import MAX_PORT
from tests.support.cluster import run_rollex, run_rollex_json
from tests.support.scenario import poll_until

LEDGER_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
FRONT_HOST = "127.0.0.5"
# For the cells that share these machines.
MAX_PORT_OFFSET = 1000


class Fleet:
    def __init__(self, directory, supervisor):
        self.directory = directory
        self.supervisor = supervisor

    def start_role(self, host, role, *arguments):
        machine = self.directory.parent / host
        (machine / "memory").mkdir(parents=True, exist_ok=True)
        flags = [
            f"--config={self.directory / 'hosts' / host}",
            f"--set=listen_host={host}",
            f"--set=data_directory={machine / 'data'}",
            f"--set=ledger.marker_directory={machine / 'memory'}",
        ]
        self.start_command(f"{host}-{role}", role, *flags, *arguments)

    def start_command(self, name, *arguments):
        log_path = self.directory.parent / f"{name}.log"
        self.supervisor.start_process(Process(name, [*ROLLEX_COMMAND, *arguments], log_path))

    async def stop_role(self, host, role, signal_number=signal.SIGTERM):
        process = self.supervisor.processes[f"{host}-{role}"]
        await self.supervisor.stop_processes([process], signal_number)
        return process.exit_code

    async def run_command(self, *arguments, exit_code=0):
        return await run_rollex(*arguments, "--config", self.directory, exit_code=exit_code)

    async def get_status(self):
        return await run_rollex_json("status", "--config", self.directory, exit_code=None)

    async def wait_until_healthy(self, host, role, *flags):
        async def is_healthy():
            result = await self.run_command("health", role, "--host", host, *flags, exit_code=None)
            return result.returncode == 0

        await poll_until(is_healthy)


@contextlib.asynccontextmanager
async def open_fleet(tmp_path, prepare_directory=None, cell_count=1):
    """Start the ledger nodes, after `prepare_directory` has changed what `rollex init` wrote."""
    with contextlib.closing(PortReservations()) as ports:

        def reserve_port():
            while (port := ports.reserve_port()) > MAX_PORT - MAX_PORT_OFFSET:
                pass
            return port

        values = {
            f"ledger.{part}_addresses": [f"{host}:{reserve_port()}" for host in LEDGER_HOSTS]
            for part in ("replica", "store")
        }
        for key in ("replica", "store", "verifier", "gateway"):
            values[f"admin.{key}_port"] = reserve_port()
        values |= {"gateway.port": reserve_port(), "gateway.process_count": 2}
        values |= {"run.policy.name": "synthetic", "run.environment.name": "synthetic"}
        values |= {"run.min_batch_samples": 8, "run.max_batch_samples": 8}
        await run_rollex(
            "init",
            tmp_path / "fleet",
            f"--cells={cell_count}",
            *(f"--ledger={host}" for host in LEDGER_HOSTS),
            *(f"--{role}={FRONT_HOST}" for role in LIMITED_ROLES),
            *(f"--set={key}={json.dumps(value)}" for key, value in values.items()),
        )
        if prepare_directory is not None:
            await prepare_directory(tmp_path / "fleet")
        supervisor = Supervisor()
        supervisor.open()
        try:
            started = Fleet(tmp_path / "fleet", supervisor)
            for host in LEDGER_HOSTS:
                started.start_role(host, "ledger")
            for host in LEDGER_HOSTS:
                await started.wait_until_healthy(host, "ledger")
            yield started
        finally:
            await supervisor.close()
            for path in tmp_path.glob("*.log"):
                print(f"--- {path.name}", *path.read_text().splitlines()[-15:], sep="\n")
