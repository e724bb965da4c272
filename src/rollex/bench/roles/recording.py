"""A ledger client that records the learner's and the verifiers' calls in the history."""

import time
from collections.abc import Callable
from typing import Any, TypeVar

from rollex.bench.history import records
from rollex.bench.history.files import Recorder
from rollex.bench.history.records import Judgement, Method, Result
from rollex.bench.roles.seals import SealRecorder
from rollex.cluster.config.credentials import load_security, load_voter
from rollex.cluster.config.schema import Config
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import (
    AddCheckpoint,
    Checks,
    Command,
    CreateRun,
    Outcome,
    PublishVersion,
    ReportVerdicts,
)
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import Query
from rollex.protocol.roles import Role

R = TypeVar("R")

_JUDGEMENTS = {
    Outcome.PASS: Judgement.PASS,
    Outcome.FAIL: Judgement.FAIL,
    Outcome.DOUBTFUL: Judgement.INCONCLUSIVE,
    Outcome.ERROR: Judgement.ERROR,
}


class RecordingLedgerClient(LedgerClient):
    """`on_submit` sees each command before it is sent, and `on_result` each result."""

    def __init__(
        self, config: Config, role: Role, recorder: Recorder, seals: SealRecorder | None = None
    ) -> None:
        super().__init__(config.get_own_cell().replica_addresses, load_security(config, role))
        self.on_submit: Callable[[Command[Any]], None] = lambda _: None
        self.on_result: Callable[[object], None] = lambda _: None
        self._recorder = recorder
        self._weights_hashes: dict[int, bytes] = {}
        self._seals = seals or SealRecorder(recorder, 0)
        self._cell_index = config.cell_index
        has_peers = role is Role.VERIFIER and len(load_voter(config).required_hosts) > 1
        self._quorum = 2 if has_peers else 1

    async def submit(
        self, command: Command[R], *, wait_s: float = 0, timeout_s: float | None = None
    ) -> R:
        self.on_submit(command)
        invoked_at = time.monotonic()
        record = self._describe_command(command, invoked_at)
        self._append_call(record, Result.TIMEOUT)
        self._seals.record_request(command, Result.TIMEOUT)
        try:
            result = await super().submit(command, wait_s=wait_s, timeout_s=timeout_s)
        except RefusedError:
            self._append_call(record, Result.REFUSED)
            self._seals.record_request(command, Result.REFUSED)
            raise
        self._seals.record_reply(self._cell_index, command, result, invoked_at)
        if isinstance(result, Checks) and result.audits:
            sample_ids = [sample.sample_id for sample in result.audits]
            self._recorder.append(records.Assignment(invoked_at, time.monotonic(), sample_ids))
        self._append_call(record, Result.OK)
        self.on_result(result)
        return result

    async def query(
        self, query: Query[R], *, wait_s: float = 0, timeout_s: float | None = None
    ) -> R:
        invoked_at = time.monotonic()
        result = await super().query(query, wait_s=wait_s, timeout_s=timeout_s)
        self._seals.record_reply(self._cell_index, query, result, invoked_at)
        return result

    def _describe_command(
        self, command: Command[Any], now: float
    ) -> records.Publish | records.Report | None:
        match command:
            case CreateRun(publication=publication) | PublishVersion(publication=publication):
                self._weights_hashes[publication.version] = publication.weights_hash
                return records.Publish(
                    now,
                    now,
                    self._seals.incarnation,
                    publication.version,
                    publication.weights_hash,
                    publication.checkpoint is not None,
                    Result.TIMEOUT,
                )
            case AddCheckpoint(checkpoint=checkpoint):
                version, incarnation = checkpoint.version, self._seals.incarnation
                weights_hash = self._weights_hashes[version]
                return records.Publish(
                    now, now, incarnation, version, weights_hash, True, Result.TIMEOUT
                )
            case ReportVerdicts():
                verdicts = [
                    records.Verdict(
                        verdict.sample_id,
                        Method.REEXECUTED if verdict.is_audit else Method.RESCORED,
                        _JUDGEMENTS[verdict.outcome],
                    )
                    for verdict in command.verdicts
                ]
                return records.Report(
                    now, now, verdicts, Result.TIMEOUT, command.host, self._quorum
                )
        return None

    def _append_call(self, record: records.Publish | records.Report | None, result: Result) -> None:
        if record is not None:
            record.returned_at, record.result = time.monotonic(), result
            self._recorder.append(record)
