"""Records the verifiers' votes, and applies the decisions that follow."""

from msgspec.structs import replace

from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.accounts import get_worker
from rollex.exchange.cell.batches.baselines import build_scorer_key, list_set_stops
from rollex.exchange.cell.state import CellState, increment_count
from rollex.exchange.cell.verification import outcomes
from rollex.exchange.cell.verification.audits import start_requested_audit, suspect_worker
from rollex.exchange.cell.verification.checks import (
    copy_sample,
    get_check_sample,
    is_check_assigned,
    remove_check,
    update_queue,
)
from rollex.exchange.cell.verification.decisions import (
    NoDecision,
    decide_check,
    is_subjective_score,
    list_voted_hosts,
)
from rollex.exchange.cell.verification.delays import record_audit_latency
from rollex.exchange.cell.verification.state import Assignments, AuditKind, Check, Vote, Voter
from rollex.exchange.cell.verification.timeouts import remove_verifier
from rollex.exchange.cell.verification.voters import (
    check_known_host,
    check_not_retired,
    record_disagreements,
)
from rollex.protocol.commands import ClearVoter, Outcome, ReportVerdicts, RetireVoter, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.records import UndecidedCause
from rollex.protocol.samples import Sample

_PASS, _FAIL, _ERROR = Outcome.PASS, Outcome.FAIL, Outcome.ERROR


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
        verifier.last_seen_ms, own_assignments = state.time_ms, verifier.assignments
    may_confirm, is_alone = (
        host != verification.excluded_host,
        verification.count_voters(False) == 1,
    )
    verdicts, voter = command.verdicts, verification.voters[host]
    if not (voter.can_vote(False) and voter.can_vote(True)):
        # The quorum of the other kind does not count this host, so its one vote could decide.
        verdicts = [verdict for verdict in verdicts if voter.can_vote(verdict.is_audit)]
    for verdict in verdicts:
        sample_id, is_audit = verdict.sample_id, verdict.is_audit
        assignments = own_assignments[is_audit]
        assignments.renewed_at_ms.pop(sample_id, None)
        assigned_at_ms = assignments.assigned_at_ms.pop(sample_id, None)
        assignments.is_failing = is_error = verdict.outcome is _ERROR
        if not is_error:
            assignments.last_progress_ms = state.time_ms
        elif assigned_at_ms is None:
            continue
        check = (verification.audits if is_audit else verification.rescores).get(sample_id)
        if check is None:
            if verdict.outcome is _FAIL:
                _apply_late_failure(state, command, verdict)
            continue
        if verdict.needs_audit and (sample := outcomes.find_unsealed_sample(state, sample_id)):
            start_requested_audit(state, sample)
        is_timed = is_audit and verdict.outcome is _PASS and check.kind is not AuditKind.SPARE
        if is_timed and assigned_at_ms is not None:
            record_audit_latency(state, state.time_ms - assigned_at_ms)
        # Nearly every check ends here, as `decide_check` would end it.
        if verdict.outcome is _PASS and may_confirm and not (check.votes or check.is_suspected):
            if is_audit:
                outcomes.pass_audit(state, sample_id, check)
                continue
            if verdict.reward == check.claim or is_alone:
                outcomes.pass_rescore(state, sample_id, check, verdict)
                continue
        _add_vote(state, command, verdict, check)
    if command.is_exiting and verifier is not None:
        remove_verifier(state, command.verifier_id, has_crashed=False)


def retire_voter(state: CellState, command: RetireVoter) -> None:
    verification, host = state.verification, command.host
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
            if check.votes:
                check.votes = ()
                _continue_check(state, is_audit, sample_id, check)


def _add_vote(state: CellState, command: ReportVerdicts, verdict: Verdict, check: Check) -> None:
    sample_id, is_audit = verdict.sample_id, verdict.is_audit
    if verdict.outcome is _FAIL and outcomes.can_ban(state, check.worker_id, sample_id):
        suspect_worker(state, is_audit, get_check_sample(state, sample_id, check), check)
    elif verdict.outcome is _ERROR and not is_audit:
        increment_count(state.totals.score_status_counts, "error")
    if command.host not in list_voted_hosts(check.votes):
        reward = 0.0 if is_audit else verdict.reward
        vote = Vote(
            command.host,
            verdict.outcome,
            reward,
            verdict.certainty,
            verdict.detail,
            verdict.encoded_components,
        )
        check.votes += (vote,)
    _apply_votes(state, is_audit, sample_id, check, command.audit_limit)


def _apply_votes(
    state: CellState, is_audit: bool, sample_id: int, check: Check, audit_limit: int | None
) -> None:
    verification = state.verification
    claim = None if check.is_suspected else check.claim
    is_subjective = False
    if subjective_count := sum(map(is_subjective_score, check.votes)):
        key = build_scorer_key(list_set_stops(state), get_check_sample(state, sample_id, check))
        if subjective_count > 1:
            verification.subjective_scorer_keys[key] = None
        is_subjective = key in verification.subjective_scorer_keys
    host_count, excluded_host = verification.count_voters(is_audit), verification.excluded_host
    decision = decide_check(claim, check.votes, host_count, excluded_host, is_subjective)
    if decision is NoDecision.UNDECIDED:
        outcomes.end_undecided_check(state, is_audit, sample_id, UndecidedCause.NO_AGREEMENT)
    elif isinstance(decision, Vote):
        record_disagreements(state, check.votes, decision)
        if decision.outcome is _FAIL:
            _fail_check(state, is_audit, sample_id, check, decision.detail, audit_limit)
        elif is_audit:
            outcomes.pass_audit(state, sample_id, check)
        else:
            outcomes.pass_rescore(state, sample_id, check, decision)
    else:
        _continue_check(state, is_audit, sample_id, check)


def _continue_check(state: CellState, is_audit: bool, sample_id: int, check: Check) -> None:
    if is_audit or check.is_suspected or outcomes.find_unsealed_sample(state, sample_id):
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
    if state.blobs.get_state(record.payload_digest) is not BlobState.DELETED:
        check = Check(record.worker_id, state.time_ms, None)
        state.verification.get_checks(verdict.is_audit)[sample_id] = check
        signed = replace(record, signature=evidence.signature, salt=evidence.salt)
        copy_sample(state, check, record if record.signature else signed)
        _add_vote(state, command, verdict, check)


def _get_evidence(verdict: Verdict) -> Sample:
    if verdict.evidence is None:
        raise RefusedError(Reason.MALFORMED, f"sample {verdict.sample_id} fails without evidence")
    return verdict.evidence
