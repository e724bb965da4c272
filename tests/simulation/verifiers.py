"""Simulated verifier processes. Any may pause, restart or fail to run a check; one host may lie."""

from msgspec.structs import replace

from rollex.protocol.commands import Certainty, Outcome, ReportVerdicts, TakeChecks, Verdict
from rollex.protocol.errors import RefusedError
from rollex.protocol.samples import Sample
from tests.simulation.cluster import Cluster
from tests.simulation.ground_truth import compute_claim, compute_score, should_fail
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import FAULTY_HOST, Process, World, require


def run_verifier(cluster: Cluster, host: str, *, is_standby: bool = False) -> Process:
    world, ledger = cluster.world, LedgerClient(cluster)
    verifier_id = sequence = 0
    pools = world.pools_by_host.get(host, (True, True))
    while True:
        if verifier_id == 0 or (not world.is_healed and world.draw_chance(0.02)):
            verifier_id = 1 + world.random.getrandbits(62)
        sequence += 1
        take = TakeChecks(host, verifier_id, sequence, 8, 16, 8, [], [], world.hosts, is_standby)
        checks = yield from ledger.call(replace(take, pools=pools), wait=250)
        is_paused = not world.is_healed and world.draw_chance(0.03)
        yield world.draw_duration(2000 if is_paused else 150)
        if isinstance(checks, RefusedError):
            continue
        if is_paused and world.draw_chance(0.5):
            sequence += 1
            renewed_ids = ([s.sample_id for s in each] for each in (checks.rescores, checks.audits))
            renewal = TakeChecks(host, verifier_id, sequence, 8, 0, 0, *renewed_ids)
            yield from ledger.call(replace(renewal, is_standby=is_standby, pools=pools))
        for is_audit, samples in enumerate((checks.rescores, checks.audits)):
            require(pools[is_audit] or not samples, f"host {host} got a kind that it does not run")
        is_lying = host == FAULTY_HOST and not world.is_healed
        verdicts = [
            (_invent_verdict if is_lying and world.draw_chance(0.3) else _check_sample)(
                world, sample, is_audit=is_audit
            )
            for is_audit, samples in ((False, checks.rescores), (True, checks.audits))
            for sample in samples
        ]
        if verdicts:
            # As in the real verifier, reports overlap the next calls.
            report = ReportVerdicts(host, verifier_id, verdicts)
            world.start_process(_report_verdicts(cluster, ledger, report))


def _report_verdicts(cluster: Cluster, ledger: LedgerClient, report: ReportVerdicts) -> Process:
    yield from ledger.call(report)
    if failures := [verdict for verdict in report.verdicts if verdict.outcome is Outcome.FAIL]:
        # Another process of the host had these checks first, and was paused.
        yield cluster.world.draw_duration(4000)
        yield from LedgerClient(cluster).call(ReportVerdicts(report.host, 0, failures))


def _check_sample(world: World, sample: Sample, *, is_audit: bool) -> Verdict:
    if not world.is_healed and world.draw_chance(0.06):
        outcome = world.random.choice([Outcome.ERROR, Outcome.ERROR, Outcome.DOUBTFUL])
        return Verdict(sample.sample_id, is_audit, outcome)
    is_failure = should_fail(sample, sample.payload_digest, is_audit=is_audit)
    outcome, evidence = (Outcome.FAIL, sample) if is_failure else (Outcome.PASS, None)
    return Verdict(sample.sample_id, is_audit, outcome, compute_score(sample), "ok", evidence)


def _invent_verdict(world: World, sample: Sample, *, is_audit: bool) -> Verdict:
    """Any outcome, score and certainty, with evidence whose re-execution would fail."""
    reward = world.random.choice([0, 1, 7, compute_claim(sample, sample.payload_digest) or 0])
    evidence = replace(sample, task_id=sample.task_id + 1)
    outcome = world.random.choice(list(Outcome))
    verdict = Verdict(sample.sample_id, is_audit, outcome, float(reward), "ok", evidence)
    return replace(verdict, certainty=world.random.choice(list(Certainty)))
