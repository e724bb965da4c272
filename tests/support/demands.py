"""Sends demands to an `Exchange` in process."""

from rollex.gateway.demands import DemandTracker
from rollex.gateway.session_updates import SessionUpdater
from rollex.protocol.messages import Grant, Refusal, ReservedTokens
from rollex.protocol.operations import LeaseRequest, UpdateSessions
from rollex.protocol.segments import count_tokens


def create_update(worker_id, session_id, demand, **flags):
    """The repeated `sequence` ends the previous watch, so only this session is renewed."""
    counts = demand.count, demand.last_sample_id, demand.token_count
    flags = {"starts_watch": True, "slot_count": demand.slot_count} | flags
    request = LeaseRequest(worker_id, session_id, demand.version, *counts, **flags)
    extensions = [(worker_id, each.sample_id, each.segments) for each in demand.reservations]
    versions = {} if demand.version is None else {demand.version: 1}
    return UpdateSessions(0, 0, [request], extensions, version_counts=versions)


def extract_grant(operation, result):
    """Return the `Grant` or `Refusal` of `create_update`, with the tasks' whole noise keys."""
    if isinstance(result, Refusal):
        return result
    [grant] = result.grants
    if isinstance(grant, Grant):
        for (_, sample_id, segments), secret in zip(
            operation.extensions, result.secrets, strict=True
        ):
            if secret is None:
                grant.cancelled_sample_ids.append(sample_id)
            else:
                seed, key = secret
                grant.reserved.append(ReservedTokens(sample_id, seed, count_tokens(segments), key))
    return grant


class HarnessUpdater(SessionUpdater):
    """A gateway process on the harness's clock. It is its own `IntakeQueue`.

    `HarnessTracker` applies each request at once, unless `is_paused` is set.
    """

    is_shedding_leases, is_ledger_reachable = False, True

    def __init__(self, harness):
        super().__init__(self, lambda: harness.time_ms / 1000)
        self.harness, self.command_count, self.is_paused = harness, 0, False
        self.queued, self.applied = [], []

    def submit_operation(self, operation, on_result):
        self.queued.append((operation, on_result))

    def record_cell_delays(self, updates, report):
        pass

    def renew_sessions(self):
        super().renew_sessions()
        self.apply_operations()

    def apply_operations(self):
        while self.queued and not self.is_paused:
            batch, self.queued, self.is_paused = self.queued, [], True
            self.command_count += 1
            for operation, on_result in batch:
                self.applied.append(operation)
                on_result(self.harness.apply_operation(operation))
            self.is_paused = False


class HarnessTracker(DemandTracker):
    def _submit_request(self, *arguments, **options):
        super()._submit_request(*arguments, **options)
        self._updater.apply_operations()
