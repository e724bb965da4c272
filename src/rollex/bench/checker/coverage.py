"""How much a history put to the test: a run that does nothing violates no predicate."""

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
        caught_worker_count=len(caught_workers),
        final_version=index.final_version,
        learner_count=len(history.get_records(Restore)),
        fault_count=len(history.get_records(Fault)),
        quorum_outage_count=len(index.outages),
    )
