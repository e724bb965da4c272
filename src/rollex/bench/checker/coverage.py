"""How much a history put to the test: a run that does nothing violates no predicate."""

import math

from msgspec import Struct

from rollex.bench.checker.bans import find_catches
from rollex.bench.checker.index import HistoryIndex
from rollex.bench.history.records import Fault, Judgement, Method, Read, Restore


class Coverage(Struct):
    acknowledged_count: int
    # Acknowledged samples that no later read put to the test of P1.
    unread_count: int
    trained_count: int
    trained_reexecuted_count: int
    # Forged samples that escaped re-execution, which the promises allow.
    trained_forged_count: int
    # Samples that were sealed before their worker was caught, and so stay in the lineage.
    trained_before_catch_count: int
    caught_worker_count: int
    final_version: int
    learner_count: int
    fault_count: int
    quorum_outage_count: int
    # For each kill of the leader, the time until a reveal that was sent after it is acknowledged.
    failover_times_s: list[float]


def measure_coverage(index: HistoryIndex) -> Coverage:
    history = index.history
    read_ids = {
        read.sample_id
        for read in history.get_records(Read)
        if read.sample_id in index.acknowledgements
        and index.is_before(index.acknowledgements[read.sample_id], read)
    }
    caught_workers = find_catches(index, include_timeouts=False)
    reveals = [
        index.acknowledgements.get(sample_id) or index.reveal_attempts[sample_id][-1]
        for sample_id in index.trained_steps.keys() & index.reveal_attempts.keys()
    ]
    reexecuted = index.verdict_times[Method.REEXECUTED, Judgement.PASS]
    return Coverage(
        acknowledged_count=len(index.acknowledgements),
        unread_count=len(index.acknowledgements) - len(read_ids),
        trained_count=len(index.trained_steps),
        trained_reexecuted_count=len(index.trained_steps.keys() & reexecuted.keys()),
        trained_forged_count=sum(reveal.is_forged for reveal in reveals),
        trained_before_catch_count=sum(reveal.worker in caught_workers for reveal in reveals),
        caught_worker_count=len(caught_workers.keys() - index.moves.keys()),
        final_version=index.final_version,
        learner_count=len(history.get_records(Restore)),
        fault_count=len(history.get_records(Fault)),
        quorum_outage_count=sum(map(len, index.outages.values())),
        failover_times_s=_measure_failovers(index),
    )


def _measure_failovers(index: HistoryIndex) -> list[float]:
    times_s = []
    for fault in index.history.get_records(Fault):
        if (fault.kind, fault.target) == ("kill", "ledger:leader") and not fault.safety_only:
            later_acknowledgements = (
                call.returned_at
                for call in index.acknowledgements.values()
                if call.invoked_at > fault.invoked_at + fault.injection_s
            )
            times_s.append(
                round(min(later_acknowledgements, default=math.inf) - fault.invoked_at, 3)
            )
    return times_s
