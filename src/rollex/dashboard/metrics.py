"""Prometheus metrics of the cluster as a whole, which no single role knows."""

from collections.abc import Callable, Iterator, Mapping

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from rollex.admin.status import ClusterStatus
from rollex.admin.voters import count_usable_voters
from rollex.protocol.queries import Status


class ClusterCollector(Collector):
    def __init__(self, get_status: Callable[[], ClusterStatus]) -> None:
        self._get_status = get_status

    def collect(self) -> Iterator[Metric]:
        status = self._get_status()
        serving_counts = [
            sum(node is not None and node.waiting_reason is None for node in cell.nodes)
            for cell in status.cells
            if not cell.is_abandoned
        ]
        yield _build_gauge(
            "has_quorum", "1 while two replicas and stores answer in every cell.", status.has_quorum
        )
        yield _build_gauge(
            "serving_nodes",
            "Ledger nodes in the quorum of the cell that has the fewest.",
            min(serving_counts, default=0),
        )
        yield _build_gauge(
            "overdue_blobs",
            "Copies of live blobs that the stores have lacked for several seconds.",
            sum(node.overdue_blob_count for node in status.nodes if node is not None),
        )
        if len(status.cells) > 1:
            problems = status.find_cell_problems()
            indexes = (index for index, cell in enumerate(status.cells) if not cell.is_abandoned)
            values = {str(index): index not in problems for index in indexes}
            yield _build_family(
                GaugeMetricFamily, "cell_healthy", "1 while it can supply samples.", "cell", values
            )
        root = status.cells[0].run if status.cells else None
        if root is None or root.version is None:
            return
        yield _build_gauge("version", "The newest published version.", root.version)
        yield _build_gauge(
            "has_reward_signal",
            "0 once the rewards of several steps have given no gradient.",
            status.no_signal_cause is None,
        )
        if (run := status.run) is None:
            return
        yield _build_gauge("online_workers", "Workers with a session.", run.online_worker_count)
        yield _build_gauge("banned_workers", "Bans in force.", run.banned_worker_count)
        yield _build_gauge("verifiers", "Verifiers that take checks.", run.verifier_count)
        yield from _collect_voting_metrics(status, run)
        yield _build_gauge("rescore_backlog", "Samples that await a rescore.", run.rescore_backlog)
        yield _build_gauge("audit_backlog", "Pending re-executions.", run.audit_backlog)
        yield _build_gauge("pinned_bytes", "Blobs that cannot be deleted.", run.pinned_bytes)
        yield _build_gauge("retained_bytes", "Payloads kept for export.", run.retained_bytes)
        yield _build_family(
            GaugeMetricFamily, "samples", "Samples by state.", "state", run.sample_counts
        )
        yield _build_family(
            GaugeMetricFamily, "learner_metric", "As last published.", "name", run.latest_metrics
        )
        totals = run.totals
        token_counts = {"consumed": totals.consumed_token_count, **totals.lost_token_counts}
        yield _build_family(
            CounterMetricFamily, "tokens", "Tokens by terminal state.", "state", token_counts
        )
        slot_seconds = {
            "offered": totals.offered_slot_ms / 1000,
            "busy": totals.busy_slot_ms / 1000,
            "lost": totals.lost_slot_ms / 1000,
        }
        yield _build_family(
            CounterMetricFamily, "slot_seconds", "Workers' slot time.", "kind", slot_seconds
        )


def _collect_voting_metrics(status: ClusterStatus, run: Status) -> Iterator[Metric]:
    yield _build_gauge(
        "usable_voters",
        "Verifier hosts that are online and not outvoted, in the cell that has the fewest.",
        min(map(count_usable_voters, status.runs_by_cell.values())),
    )
    yield _build_gauge(
        "blocked_checks", "Checks that no online host can vote on.", run.blocked_check_count
    )
    pools = {"rescore": run.rescore_pool, "audit": run.audit_pool}
    for name, description, field in (
        ("pool_verifiers", "Verifiers that run this kind of check.", "verifier_count"),
        ("pool_behind", "1 while its backlog stops new leases.", "is_behind"),
    ):
        family = GaugeMetricFamily(f"rollex_cluster_{name}", description, labels=["check"])
        for kind, pool in pools.items():
            family.add_metric([kind], getattr(pool, field))
        yield family
    for name, description, values in (
        ("voter_online", "1 while it polls.", [voter.is_online for voter in run.voters]),
        ("voter_outvoted_checks", "Since it was cleared.", [v.outvoted_count for v in run.voters]),
        (
            "voter_unresolved_checks",
            "Since it was cleared.",
            [v.unresolved_count for v in run.voters],
        ),
    ):
        family = GaugeMetricFamily(f"rollex_cluster_{name}", description, labels=["cell", "host"])
        for voter, value in zip(run.voters, values, strict=True):
            family.add_metric([str(voter.cell_index), voter.host], value)
        yield family
    counts = {
        "audit": run.totals.undecided_audit_count,
        "rescore": run.totals.undecided_rescore_count,
    }
    yield _build_family(
        CounterMetricFamily, "undecided_checks", "Checks that ended undecided.", "check", counts
    )


def _build_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"rollex_cluster_{name}", description, value)


def _build_family(
    family_type: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    description: str,
    label: str,
    values: Mapping[str, float],
) -> Metric:
    family = family_type(f"rollex_cluster_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
