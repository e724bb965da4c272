"""Tests of the verifier's own machine, whose faults would otherwise ban honest workers."""

import asyncio
import time
from functools import partial
from pathlib import Path

from rollex.execution.interface import Runner
from rollex.plugins import PluginError
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.manifests import Weights
from rollex.weights.download import map_file
from rollex.weights.parallel import compute_weights_hash, run_by_size


class MachineFaultError(RollexError):
    """The verifier exits, so that others get its checks. A restart tests its cache again."""


class SelfTest:
    def __init__(self, runner: Runner, expected_fingerprint: bytes) -> None:
        self._runner = runner
        self._expected_fingerprint = expected_fingerprint
        self._hash_lock = asyncio.Lock()
        # The file that was last found intact, and when that test began.
        self._intact_path: Path | None = None
        self._hashed_at = 0.0

    async def check_fingerprint(self) -> None:
        fingerprint = await self._runner.compute_fingerprint()
        if fingerprint != self._expected_fingerprint:
            raise RefusedError(
                Reason.SELF_TEST_FAILED,
                f"this machine computes fingerprint {fingerprint.hex()}, not "
                f"{self._expected_fingerprint.hex()}; as a verifier it would ban honest workers",
            )

    async def check_machine(self, weights: Weights) -> None:
        """Raise `MachineFaultError` unless an audit that has just used `weights` is reliable."""
        try:
            # The runner gives this to the process that it used last, which ran the audit.
            await self.check_fingerprint()
            if weights.path is not None:
                await self._check_file(weights.path, weights.weights_hash)
        except (RefusedError, PluginError, OSError) as error:
            raise MachineFaultError(f"the verifier's self-test failed: {error}") from error

    async def _check_file(self, path: Path, expected_hash: bytes) -> None:
        called_at = time.monotonic()
        async with self._hash_lock:
            if self._intact_path == path and self._hashed_at > called_at:
                return
            started_at, buffer = time.monotonic(), map_file(path)
            file_hash = await run_by_size(len(buffer), partial(compute_weights_hash, buffer))
            if file_hash != expected_hash:
                raise MachineFaultError(f"the cached weights {path} no longer match their hash")
            self._intact_path, self._hashed_at = path, started_at
