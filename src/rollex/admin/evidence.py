"""Reproduce a ban on this machine from its stored evidence."""

from functools import partial

from msgspec.structs import replace
from nacl.signing import VerifyKey

from rollex.admin.bans import find_evidence_ban, list_current_run_bans
from rollex.admin.cells import PROPAGATION_WAIT_S, find_worker_cell
from rollex.admin.listing import get_run_view, list_all
from rollex.admin.samples import create_file_source, fetch_problems
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.environments import load_environment
from rollex.environments.interface import VersionedEnvironment
from rollex.environments.references import expand_problem
from rollex.execution.interface import UseVersion
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.ledger.client.samples import read_unmerged_payloads
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.errors import CorruptDataError, RollexError, UnavailableError
from rollex.protocol.manifests import Artifact, Manifest
from rollex.protocol.queries import GetEvidenceRoute, ListBans
from rollex.protocol.records import Ban, BanCause, Evidence, RunDescription
from rollex.protocol.run import Problem
from rollex.protocol.signing import compute_commitment, verify_commitment
from rollex.verifier.verdicts import reexecute_samples, rescore_samples
from rollex.weights.cache.storage import SharedMemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.files import attach_policy_file


async def reproduce_ban(clients: Clients, worker_id: int) -> Verdict:
    """Check that the worker signed its latest ban's evidence, and repeat the failed check."""
    _, bans = await list_current_run_bans(clients, worker_id)
    ban = find_evidence_ban(bans, worker_id)
    if ban.cause is BanCause.OPERATOR:
        raise RollexError(f"the operator banned worker {ban.worker_id}, so there is no evidence")
    if (evidence := ban.evidence) is None:
        raise RollexError(f"worker {worker_id} was caught in an earlier run; use its backup")
    cell = await find_worker_cell(clients, ban.worker_id)
    view = await get_run_view(clients.ledger)
    run, sample = view.run.description, evidence.sample
    _verify_authorship(run, ban.public_key, evidence)
    [payload] = await read_unmerged_payloads(cell.ledger, cell.blobs, [sample])
    if payload is None:
        raise CorruptDataError(
            f"no store holds the payload of sample {sample.sample_id}; under "
            "run.retention.disk_limit_mb, those of the oldest bans are deleted, and a "
            "recovery drops a damaged one"
        )
    stored = await fetch_problems(clients, view)
    policy = (await attach_policy_file(create_file_source(clients), run)).policy
    # Nothing retries a score here, so it gets the full timeout at once.
    options = PoolOptions(min_rescore_timeout_s=PoolOptions().score_timeout_s)
    runner = await ProcessRunner.start(policy, run.environment, run.sampling, options)
    try:
        if await runner.compute_fingerprint() != run.fingerprint:
            raise RollexError("this machine fails the policy's self-test, so it cannot judge a ban")
        if ban.cause is BanCause.OVERCLAIMED_SCORE:
            problem = expand_problem(await stored.fetch_problem(sample.problem_index))
            [verdict] = await rescore_samples(
                runner, {sample.problem_index: problem}, [sample], [payload], is_evidence=True
            )
            # A score that convicts is one on which both rules agree.
            if verdict.outcome is not Outcome.FAIL:
                _check_scoring_rules(run, problem)
        else:
            if get_worker_cell_index(ban.worker_id) > 0:
                evidence = replace(evidence, route=await _fetch_remote_route(clients, ban))
            use_version = _open_versions(clients, run, evidence)
            [verdict] = await reexecute_samples(
                runner, use_version, stored.problems, [sample], [payload]
            )
    finally:
        await runner.close()
    return verdict


def _check_scoring_rules(run: RunDescription, problem: Problem) -> None:
    environment = load_environment(run.environment)
    if isinstance(environment, VersionedEnvironment) and environment.has_other_rules(problem):
        raise RollexError(
            "the worker signed the sample, but this release scores it under other rules than the "
            "release that created the run, so it cannot judge the reported score"
        )


def _verify_authorship(run: RunDescription, public_key: bytes, evidence: Evidence) -> None:
    sample, run_id = evidence.sample, evidence.earlier_run_id or run.run_id
    if not evidence.weights_hash:
        raise RollexError(
            f"the signature cannot be checked: the verdict on sample {sample.sample_id} came "
            f"after the ledger had dropped version {sample.version}"
        )
    commitment = compute_commitment(
        run_id, public_key, sample, evidence.weights_hash, sample.payload_digest, sample.salt
    )
    verify_commitment(VerifyKey(public_key), commitment, sample.signature)


async def _fetch_remote_route(clients: Clients, ban: Ban) -> list[Artifact]:
    """The root keeps the weights for the bans of every cell."""
    cell_index = get_worker_cell_index(ban.worker_id)
    bans = await list_all(clients.cells[cell_index].ledger, ListBans)
    query = GetEvidenceRoute(cell_index, [each.evidence for each in bans].index(ban.evidence))
    route = await clients.ledger.query(query, wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S)
    if route is None:
        raise UnavailableError(f"cell {cell_index} has not reported this ban to cell 0")
    return route


def _open_versions(clients: Clients, run: RunDescription, evidence: Evidence) -> UseVersion:
    version = evidence.sample.version
    if not evidence.route:
        raise RollexError(
            f"the weights of version {version} were released under run.retention.evidence_limit_mb "
            "or disk_limit_mb, or before the verdict reached cell 0"
        )
    newest = max(evidence.route, key=lambda artifact: artifact.version)
    manifest = Manifest(run.run_id, newest.version, version, newest.weights_hash, evidence.route)
    store = WeightStore(create_file_source(clients), SharedMemoryStorage())
    return partial(store.use_version, manifest)
