"""Records the verifiers' votes, and applies the decisions that follow."""

from msgspec.structs import replace

from rollex.exchange.cell.accounts import get_worker
from rollex.exchange.cell.batches.baselines import build_scorer_key, list_set_stops
from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.state import CellState, increment_count
from rollex.exchange.cell.verification import outcomes
from rollex.exchange.cell.verification.audits import (
    advance_workers,
    start_requested_audit,
    suspect_worker,
    unverify_samples,
)
from rollex.exchange.cell.verification.checks import (
    copy_sample,
    get_check_sample,
    is_check_assigned,
    remove_check,
    update_queue,
)
from rollex.exchange.cell.verification.decisions import (
    TIMEOUT_STATUS,
    NoDecision,
    are_equal_results,
    create_vote,
    decide_check,
    expire_votes,
    is_claim_confirmed,
    is_provisional_error,
    is_reproducible_doubt,
    is_subjective_score,
    list_voted_hosts,
    renew_vote,
)
from rollex.exchange.cell.verification.delays import record_audit_latency
from rollex.exchange.cell.verification.leniency import is_distrusted, record_refutations
from rollex.exchange.cell.verification.repeats import start_repeats
from rollex.exchange.cell.verification.state import Assignments, AuditKind, Check, Vote, Voter
from rollex.exchange.cell.verification.timeouts import remove_verifier
from rollex.exchange.cell.verification.voters import (
    check_known_host,
    check_not_retired,
    record_disagreements,
)
from rollex.protocol.commands import (
    Certainty,
    ClearVoter,
    Outcome,
    ReportVerdicts,
    RetireVoter,
    Verdict,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SCORE_TOLERANCE
from rollex.protocol.records import UndecidedCause
from rollex.protocol.samples import Sample

_PASS, _FAIL, _ERROR = Outcome.PASS, Outcome.FAIL, Outcome.ERROR
_SPARE = AuditKind.SPARE


def report_verdicts(state: CellState, command: ReportVerdicts) -> None:
    verification, host = state.verification, command.host
    check_not_retired(state, host)
    for verdict in command.verdicts:
        if verdict.outcome is _FAIL:
            get_worker(state, _get_evidence(verdict).worker_id)
    if host not in verification.voters:
        # The checks that it took were lost with its registration, and it must not be a lone voter.
        return
    # A verifier that has timed out holds no check, but its votes still count.
    own_assignments = [Assignments(), Assignments()]
    if (verifier := verification.verifiers.get(command.verifier_id)) and verifier.host == host:
        verifier.last_seen_ms, own_assignments = state.check_time_ms, verifier.assignments
    verdicts, voter = command.verdicts, verification.voters[host]
    if not (voter.can_vote(False) and voter.can_vote(True)):
        # The quorum of the other kind does not count this host, so its one vote could decide.
        verdicts = [verdict for verdict in verdicts if voter.can_vote(verdict.is_audit)]
    for verdict in verdicts if any(voter.exit_counts) else ():
        if verdict.outcome is not _ERROR:
            voter.exit_counts[verdict.is_audit] = 0
    if verification.suspicions:
        _renew_votes(state, host, own_assignments, verdicts)
    # Only a first result counts, so the order matters only within a kind.
    if audits := [verdict for verdict in verdicts if verdict.is_audit]:
        _apply_audits(state, command, own_assignments[True], audits)
    if len(audits) < len(verdicts):
        rescores = [verdict for verdict in verdicts if not verdict.is_audit]
        _apply_rescores(state, command, own_assignments[False], rescores)
    if command.is_exiting and verifier is not None:
        remove_verifier(state, command.verifier_id, has_crashed=False)


def retire_voter(state: CellState, command: RetireVoter) -> None:
    verification, host = state.verification, command.host
    if not command.is_provisioned:
        check_known_host(state, host)
    verification.voters.pop(host, None)
    verification.retired_hosts[host] = None
    if verification.excluded_host == host:
        verification.excluded_host = None
    for verifier_id in [k for k, each in verification.verifiers.items() if each.host == host]:
        remove_verifier(state, verifier_id, has_crashed=False)
    restart_votes(state)


def clear_voter(state: CellState, command: ClearVoter) -> None:
    """A retired host becomes a voter again with the next poll that names it.

    The host's own next poll sets the kinds of check on which it votes.
    """
    verification, host = state.verification, command.host
    check_known_host(state, host)
    verification.retired_hosts.pop(host, None)
    if (voter := verification.voters.get(host)) is not None:
        verification.voters[host] = Voter(voter.is_standby)
    if verification.excluded_host == host:
        verification.excluded_host = None
    restart_votes(state)


def restart_votes(state: CellState) -> None:
    """A vote from before a host's repair must not decide later, as under a smaller quorum."""
    for is_audit in (False, True):
        for sample_id, check in list(state.verification.get_checks(is_audit).items()):
            if check.is_optional:
                remove_check(state, is_audit, sample_id)
            elif check.votes:
                check.votes = ()
                _continue_check(state, is_audit, sample_id, check)


def _renew_votes(
    state: CellState, host: str, assignments: list[Assignments], verdicts: list[Verdict]
) -> None:
    """A result without an assignment may be from a process that was paused, and so be old."""
    for verdict in verdicts:
        check = state.verification.get_checks(verdict.is_audit).get(verdict.sample_id)
        is_held = verdict.sample_id in assignments[verdict.is_audit].assigned_at_ms
        if check is not None and check.is_suspected and is_held:
            check.votes = renew_vote(check.votes, create_vote(host, verdict, state.check_time_ms))


def _apply_rescores(
    state: CellState, command: ReportVerdicts, assignments: Assignments, verdicts: list[Verdict]
) -> None:
    """A first vote that confirms the claim passes its check, as `decide_check` would decide."""
    verification = state.verification
    checks, is_alone = verification.rescores, verification.count_voters(False) == 1
    may_confirm = command.host != verification.excluded_host
    refuted_counts = verification.voters[command.host].refuted_counts
    passed: list[tuple[int, Check, Verdict | Vote]] = []
    for verdict in _end_assignments(state, assignments, verdicts):
        sample_id = verdict.sample_id
        if verdict.needs_audit:
            _request_audit(state, verdict)
        check = checks.get(sample_id)
        if (
            check is not None
            and verdict.outcome is _PASS
            and may_confirm
            and not (check.votes or check.is_suspected)
            and not (refuted_counts and is_distrusted(state, command.host, check.worker_id))
            and (verdict.reward == check.claim or (is_alone and not _is_overclaim(check, verdict)))
        ):
            remove_check(state, False, sample_id)
            passed.append((sample_id, check, verdict))
        else:
            # First, since this vote may depend on them.
            _pass_rescores(state, command.host, passed)
            passed.clear()
            _apply_verdict(state, command, verdict)
    _pass_rescores(state, command.host, passed)


def _pass_rescores(
    state: CellState, host: str, passed: list[tuple[int, Check, Verdict | Vote]]
) -> None:
    if passed:
        start_repeats(state, False, host, passed)
        outcomes.pass_rescores(state, passed)


def _apply_audits(
    state: CellState, command: ReportVerdicts, assignments: Assignments, verdicts: list[Verdict]
) -> None:
    checks, workers = state.verification.audits, []
    passed: list[tuple[int, Check, Verdict]] = []
    may_confirm = command.host != state.verification.excluded_host
    times_ms = {each.sample_id: assignments.assigned_at_ms.get(each.sample_id) for each in verdicts}
    for verdict in _end_assignments(state, assignments, verdicts):
        sample_id = verdict.sample_id
        if (check := checks.get(sample_id)) is not None and verdict.outcome is _PASS:
            if check.kind < _SPARE and (assigned_at_ms := times_ms[sample_id]) is not None:
                record_audit_latency(state, state.check_time_ms - assigned_at_ms)
            if may_confirm and not (check.votes or check.is_suspected):
                workers.append(outcomes.pass_audit(state, sample_id, check))
                passed.append((sample_id, check, verdict))
                continue
        _apply_verdict(state, command, verdict)
    start_repeats(state, True, command.host, passed)
    advance_workers(state, workers)


def _end_assignments(
    state: CellState, assignments: Assignments, verdicts: list[Verdict]
) -> list[Verdict]:
    """Return `verdicts` without the errors in checks that the verifier does not hold."""
    renewed_at_ms, assigned_at_ms, counted = (
        assignments.renewed_at_ms,
        assignments.assigned_at_ms,
        [],
    )
    for verdict in verdicts:
        renewed_at_ms.pop(verdict.sample_id, None)
        if assigned_at_ms.pop(verdict.sample_id, None) is not None or verdict.outcome is not _ERROR:
            counted.append(verdict)
    assignments.is_failing = verdicts[-1].outcome is _ERROR
    if any(verdict.outcome is not _ERROR for verdict in verdicts):
        assignments.last_progress_ms = state.check_time_ms
    return _end_reruns(state, assignments, counted) if assignments.rerun_ids else counted


def _end_reruns(
    state: CellState, assignments: Assignments, verdicts: list[Verdict]
) -> list[Verdict]:
    """Return `verdicts` without the reruns of ended checks, which a failure would reopen."""
    counted = []
    for verdict in verdicts:
        is_pending = verdict.sample_id in state.verification.get_checks(verdict.is_audit)
        if is_pending or verdict.sample_id not in assignments.rerun_ids:
            counted.append(verdict)
        assignments.rerun_ids.pop(verdict.sample_id, None)
    return counted


def _request_audit(state: CellState, verdict: Verdict) -> None:
    sample = outcomes.find_unsealed_sample(state, verdict.sample_id)
    if sample is not None and verdict.sample_id in state.verification.rescores:
        start_requested_audit(state, sample)


def _apply_verdict(state: CellState, command: ReportVerdicts, verdict: Verdict) -> None:
    check = state.verification.get_checks(verdict.is_audit).get(verdict.sample_id)
    if check is not None:
        _add_vote(state, command, verdict, check)
    elif verdict.outcome is _FAIL:
        _apply_late_failure(state, command, verdict)


def _add_vote(state: CellState, command: ReportVerdicts, verdict: Verdict, check: Check) -> None:
    sample_id, is_audit = verdict.sample_id, verdict.is_audit
    if verdict.outcome is _FAIL and outcomes.can_ban(state, check.worker_id, sample_id):
        suspect_worker(state, is_audit, get_check_sample(state, sample_id, check), check)
    elif verdict.outcome is _ERROR and not (is_audit or check.is_optional):
        increment_count(state.totals.score_status_counts, "error")
    if command.host not in list_voted_hosts(check.votes):
        vote = create_vote(command.host, verdict, state.check_time_ms)
        if check.votes and not _is_routine_vote(state, sample_id, check, vote):
            check.votes = expire_votes(check.votes, vote)
        # One provisional error of each host suffices to send the retry to another.
        if not (is_provisional_error(vote) and any(v.host == vote.host for v in check.votes)):
            check.votes += (vote,)
        if is_provisional_error(vote) and check.sample is None:
            # The final result may take the scorer's full timeout.
            state.verification.skipped_rescores.setdefault(sample_id, False)
            advance_workers(state, [state.workers[check.worker_id]])
    _apply_votes(state, is_audit, sample_id, check, command.audit_limit)


def _is_routine_vote(state: CellState, sample_id: int, check: Check, vote: Vote) -> bool:
    """Return whether `vote` confirms an undisputed result, and has waited only in a queue.

    A backlog must not give every unscored sample a third vote.
    """
    return (
        not (check.is_suspected or state.verification.skipped_rescores.get(sample_id))
        and (check.claim is None or is_claim_confirmed(check.claim, vote))
        and all(each.outcome is _ERROR or are_equal_results(each, vote) for each in check.votes)
    )


def _apply_votes(
    state: CellState, is_audit: bool, sample_id: int, check: Check, audit_limit: int | None
) -> None:
    verification = state.verification
    claim = None if check.is_suspected or check.is_optional else check.claim
    if not is_audit and any(is_distrusted(state, v.host, check.worker_id) for v in check.votes):
        claim = None
    is_subjective = False
    if subjective_count := sum(map(is_subjective_score, check.votes)):
        key = build_scorer_key(list_set_stops(state), get_check_sample(state, sample_id, check))
        if subjective_count > 1:
            verification.subjective_scorer_keys[key] = None
        is_subjective = key in verification.subjective_scorer_keys
    host_count, excluded_host = verification.count_voters(is_audit), verification.excluded_host
    decision = decide_check(claim, check.votes, host_count, excluded_host, is_subjective)
    if not is_audit and decision is not NoDecision.PENDING:
        record_refutations(state, check)
    # An audit's other refutation is a ban, which excludes the sample.
    is_withdrawable = not is_audit or decision is NoDecision.UNDECIDED
    if check.is_optional and is_withdrawable and _is_pass_refuted(check, decision, host_count):
        _withdraw_pass(state, sample_id, check)
    if decision is NoDecision.UNDECIDED:
        outcomes.end_undecided_check(state, is_audit, sample_id, UndecidedCause.NO_AGREEMENT)
    elif isinstance(decision, Vote):
        record_disagreements(state, check.votes, decision)
        if decision.outcome is _FAIL:
            _fail_check(state, is_audit, sample_id, check, decision.detail, audit_limit)
        elif check.is_optional:
            remove_check(state, is_audit, sample_id)
        else:
            _pass_check(state, is_audit, sample_id, check, decision)
    else:
        _continue_check(state, is_audit, sample_id, check)


def _is_pass_refuted(repeat: Check, decision: Vote | NoDecision, host_count: int) -> bool:
    """Two hosts, or the only other one, must contradict it. A slow standby's timeout does not."""
    if isinstance(decision, Vote):
        agreeing = [vote for vote in repeat.votes if are_equal_results(vote, decision)]
        is_timeout = any(vote.detail == TIMEOUT_STATUS for vote in agreeing)
        return not (is_timeout or are_equal_results(repeat.votes[0], decision))
    doubt_count = sum(map(is_reproducible_doubt, repeat.votes))
    return decision is NoDecision.UNDECIDED and doubt_count >= (1 if host_count == 2 else 2)


def _withdraw_pass(state: CellState, sample_id: int, repeat: Check) -> None:
    """Let the repeat end as the sample's own check. A claim has the old reward, so it ends."""
    if (sample := outcomes.find_unsealed_sample(state, sample_id)) is not None:
        repeat.kind = AuditKind.FLOOR
        unverify_samples(state, [sample])
    elif state.batches.prepared_ids.get(sample_id) in (AbortAction.RELEASE, AbortAction.AUDIT):
        state.batches.prepared_ids[sample_id] = AbortAction.REJECT


def _pass_check(
    state: CellState, is_audit: bool, sample_id: int, check: Check, decision: Vote
) -> None:
    passed: list[tuple[int, Check, Verdict | Vote]] = [(sample_id, check, decision)]
    if is_audit:
        worker = outcomes.pass_audit(state, sample_id, check)
    else:
        # Workers have only the environment of the run's description.
        if (
            _is_overclaim(check, decision)
            and all(vote.certainty is Certainty.REPRODUCIBLE for vote in check.votes)
            and not get_check_sample(state, sample_id, check).encoded_environment
        ):
            outcomes.record_false_score(state, sample_id, check)
        remove_check(state, False, sample_id)
    if sum(are_equal_results(vote, decision) for vote in check.votes) == 1:
        start_repeats(state, is_audit, decision.host, passed)
    if is_audit:
        advance_workers(state, [worker])
    else:
        outcomes.pass_rescores(state, passed)


def _is_overclaim(check: Check, vote: Verdict | Vote) -> bool:
    return check.claim is not None and check.claim - vote.reward > SCORE_TOLERANCE


def _continue_check(state: CellState, is_audit: bool, sample_id: int, check: Check) -> None:
    is_lasting = is_audit or check.is_suspected or check.is_optional
    if is_lasting or outcomes.find_unsealed_sample(state, sample_id):
        update_queue(state, is_audit, sample_id, check)
    elif not is_check_assigned(state, is_audit, sample_id):
        remove_check(state, is_audit, sample_id)


def _fail_check(
    state: CellState,
    is_audit: bool,
    sample_id: int,
    check: Check,
    detail: str,
    audit_limit: int | None,
) -> None:
    if not check.is_suspected:
        # The worker is banned already, or was pardoned, so its sample has ended.
        remove_check(state, is_audit, sample_id)
        return
    sample = get_check_sample(state, sample_id, check)
    ban = outcomes.ban_for_sample(state, is_audit, sample, detail, audit_limit)
    if ban.evidence is not None:
        ban.evidence.earlier_run_id = check.earlier_run_id


def _apply_late_failure(state: CellState, command: ReportVerdicts, verdict: Verdict) -> None:
    """Reopen a check that ended while this host had it too, if another host can still run it."""
    evidence, sample_id = _get_evidence(verdict), verdict.sample_id
    if state.verification.count_voters(verdict.is_audit) == 1:
        if outcomes.can_ban(state, evidence.worker_id, sample_id):
            is_audit, limit = verdict.is_audit, command.audit_limit
            outcomes.ban_for_sample(state, is_audit, evidence, verdict.detail, limit)
        return
    # Other hosts must check the ledger's record: a faulty host's copy could frame the worker.
    record = state.samples.get(sample_id)
    if record is None or not outcomes.can_ban(state, record.worker_id, sample_id):
        return
    if state.blobs.find_size(record.blob_digest) is not None:
        check = Check(record.worker_id, state.time_ms, None)
        state.verification.get_checks(verdict.is_audit)[sample_id] = check
        signed = replace(record, signature=evidence.signature, salt=evidence.salt)
        copy_sample(state, check, record if record.signature else signed)
        _add_vote(state, command, verdict, check)


def _get_evidence(verdict: Verdict) -> Sample:
    if verdict.evidence is None:
        raise RefusedError(Reason.MALFORMED, f"sample {verdict.sample_id} fails without evidence")
    return verdict.evidence
