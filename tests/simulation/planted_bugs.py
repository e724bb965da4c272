"""Bugs that the simulator must find. Each rewrites one expression of a production function."""

import contextlib
import inspect
import re
import textwrap
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from rollex.consensus.durability import Replay
from rollex.consensus.follower import Follower
from rollex.consensus.leader import Leader
from rollex.consensus.node import Node
from rollex.consensus.recovery import Recovery
from rollex.exchange.blobs import BlobTable
from rollex.exchange.cell import bans, submissions
from rollex.exchange.cell.batches import seals, whole_claims
from rollex.exchange.cell.scheduling import sessions
from rollex.exchange.cell.verification import audits, decisions, outcomes, voters, votes
from rollex.exchange.clients import ClientTable
from rollex.exchange.machine import Exchange
from rollex.exchange.root import batches as root_batches
from rollex.exchange.root import learner
from rollex.exchange.uploads import check_uploads
from rollex.gateway.intake import IntakeQueue
from rollex.ledger.blobstore.inventory import Inventory
from rollex.ledger.client.origins import CallSequencer
from rollex.ledger.replica.applier import Applier
from rollex.ledger.replica.jobs import JobQueue
from rollex.ledger.replica.requests import LeaderRequests
from rollex.protocol.commands import Command
from rollex.worker.gateway_policy import GatewayPolicy


@dataclass(frozen=True)
class PlantedBug:
    function: Callable[..., Any]
    correct_source: str
    wrong_source: str
    # Takes thousands of seeds to find, so the test suite skips it; see `--planted-bug`.
    is_rare: bool = False

    @contextlib.contextmanager
    def plant(self) -> Iterator[None]:
        """Replace the function's code object, which reaches every name that refers to it."""
        source = textwrap.dedent(inspect.getsource(self.function))
        if self.correct_source not in source:
            raise LookupError(f"{self.function.__qualname__} has no {self.correct_source!r}")
        start = re.search("(async )?def ", source).start()
        definition = source[start:].replace(self.correct_source, self.wrong_source)
        namespace: dict[str, Any] = {}
        exec(f"from __future__ import annotations\n{definition}", namespace)
        correct_code = self.function.__code__
        self.function.__code__ = namespace[self.function.__name__].__code__
        try:
            yield
        finally:
            self.function.__code__ = correct_code


PLANTED_BUGS = {
    "commit_after_one_copy": PlantedBug(
        Leader.advance_commit_index,
        "min(self.follower_durable_index, state.durable_index)",
        "state.durable_index",
    ),
    "reply_before_fsync": PlantedBug(
        Follower.send_reply, "min(self._match_index, state.durable_index)", "self._match_index"
    ),
    "commit_entries_of_an_earlier_term": PlantedBug(
        Leader.advance_commit_index, "index >= self._first_index and ", "", is_rare=True
    ),
    "vote_without_comparing_logs": PlantedBug(
        Node._handle_vote_request, "request.last_position >= state.log.last_position", "True"
    ),
    "vote_on_an_old_disk": PlantedBug(
        Replay.build_state, "is_current = self.has_marked_record", "is_current = True"
    ),
    "recover_from_one_peer": PlantedBug(
        Recovery._update_target, "self.silent_peer_indexes and not has_trusted_quorum", "False"
    ),
    "recover_from_the_older_log": PlantedBug(
        Recovery._update_target, "max(positions.values())", "min(positions.values())"
    ),
    "recover_from_two_lost_disks": PlantedBug(
        Recovery._update_target, "intact_count >= state.config.quorum_size", "True"
    ),
    "read_without_a_quorum": PlantedBug(
        LeaderRequests.release_reads, " <= self.leader.confirmed_read_round", " >= 0"
    ),
    "read_before_applying": PlantedBug(JobQueue.add_query, "self._state.commit_index", "0"),
    "read_before_the_entries_of_its_job": PlantedBug(
        Applier.run_job,
        "results, apply_time_s, checksums = self._apply_entries(job)\n"
        "    results += map(self._run_query, job.queries)",
        "answers = list(map(self._run_query, job.queries))\n"
        "    results, apply_time_s, checksums = self._apply_entries(job)\n"
        "    results += answers",
    ),
    "acknowledge_one_blob_copy": PlantedBug(
        BlobTable.check_receipts, "< REQUIRED_COPY_COUNT", "< 1"
    ),
    "accept_a_superseded_receipt": PlantedBug(
        BlobTable.check_receipts,
        "receipt.incarnation == self.incarnations.get(receipt.node_index)",
        "True",
    ),
    "collect_a_blob_under_receipt": PlantedBug(
        Inventory.issue_receipt,
        "self._retain_blobs(digests, expires_at_ms,",
        "self._retain_blobs(digests, 0,",
    ),
    "accept_a_revoked_receipt": PlantedBug(
        check_uploads, "state.blobs.list_unrevoked_receipts(upload)", "upload.receipts"
    ),
    "forget_a_receipt_after_a_read_error": PlantedBug(
        Inventory.record_corruption,
        "record.is_verified = False",
        "record.is_verified = record.expires_at_ms = record.bulk_expires_at_ms = False",
    ),
    "rejoin_before_blob_repair": PlantedBug(Applier.run_job, " and self._feed.is_repaired", ""),
    "rejoin_while_the_peers_commit": PlantedBug(
        Recovery.handle_probe_reply, "reply.commit_age_ms", "state.now_ms"
    ),
    "gateway_reorders_operations": PlantedBug(
        IntakeQueue.run,
        "tasks.create_task(self._reveals.run())",
        "[tasks.create_task(queue.run()) for queue in (self._reveals, self._operations)]",
    ),
    "gateway_does_not_renew_a_receipt": PlantedBug(
        IntakeQueue._finish_bundle, "Reason.INVALID_RECEIPT", "None"
    ),
    "worker_stays_on_a_silent_gateway": PlantedBug(
        GatewayPolicy.handle_silence, "silence_s > ", "0 > "
    ),
    "worker_leaves_a_gateway_that_recovered": PlantedBug(
        GatewayPolicy.handle_silence, "silence_s == 0", "False"
    ),
    "seal_skips_the_ban": PlantedBug(
        bans._exclude_samples, "        else:", "        elif sample.state.name != 'CLAIMED':"
    ),
    "acknowledge_a_second_commitment": PlantedBug(
        submissions._find_committed_sample, "commit.commitment != sample.commitment", "False"
    ),
    "seal_skips_the_lag_check": PlantedBug(seals.select_members, "state.select_fresh", "list"),
    "seal_of_a_whole_claim_skips_the_lag_check": PlantedBug(
        whole_claims.take_whole_claims, "claim.min_version >= state.min_version", "True"
    ),
    "seal_of_a_whole_claim_keeps_a_lost_member": PlantedBug(
        whole_claims.take_whole_claims, "group.claimed_count == (count", "(count"
    ),
    "unfenced_learner": PlantedBug(learner.check_epoch, "epoch != state.epoch or ", ""),
    "publish_without_a_rank": PlantedBug(
        root_batches.check_step_is_finished, "_list_unfinished_ranks(state)", "[]"
    ),
    "abort_ignores_a_ban": PlantedBug(
        bans._exclude_samples, "AbortAction.EXCLUDE", "AbortAction.RELEASE"
    ),
    "verify_despite_a_pending_audit": PlantedBug(
        audits.advance_workers, "sample_id in audits", "False"
    ),
    "run_a_resent_command_again": PlantedBug(ClientTable.find_result, "return result", "pass"),
    "run_a_call_that_has_ended": PlantedBug(
        ClientTable.find_result, "return Reason.SUPERSEDED,", "return None  #"
    ),
    "run_a_copy_after_an_eviction": PlantedBug(
        ClientTable._evict_clients, "self.evicted_position = client.last_position", "pass"
    ),
    "run_a_copy_after_a_client_returns": PlantedBug(
        ClientTable.record_result, "Client(self.evicted_position)", "Client(0)", is_rare=True
    ),
    "drop_the_result_of_an_open_call": PlantedBug(
        ClientTable.record_result, "in origin.open_sequences", "in ()"
    ),
    "dead_learner_opens_a_session": PlantedBug(
        Command.is_conditional.fget, "TYPES)", "TYPES) and type(self) is not OpenSession"
    ),
    "dead_operator_command_runs": PlantedBug(
        Command.is_conditional.fget, "self.role is Role.OPERATOR or ", ""
    ),
    "client_joins_another_run": PlantedBug(
        CallSequencer.observe_query_result, "self._run_id or ", ""
    ),
    "lift_a_later_ban": PlantedBug(
        bans.remove_ban, "command.ban_time_ms not in (None, ban.time_ms)", "False"
    ),
    "verdict_undoes_a_lift": PlantedBug(outcomes.can_ban, "worker.last_exempt_sample_id", "0"),
    "old_connection_takes_the_session": PlantedBug(
        sessions._record_connection, "indexes.get(operation.session_id, 0)", "0"
    ),
    "snapshot_omits_a_field": PlantedBug(
        Exchange.encode_snapshot,
        "self.state",
        "msgspec.structs.replace(self.state, "
        "cell=msgspec.structs.replace(self.state.cell, "
        "batches=msgspec.structs.replace(self.state.cell.batches, committed_batches={})))",
    ),
}

# For runs with a faulty verifier host.
PLANTED_VOTING_BUGS = {
    "one_vote_decides": PlantedBug(decisions.decide_check, "host_count == 1", "True"),
    "host_declares_a_score_subjective": PlantedBug(
        votes._apply_votes, "subjective_count > 1", "True"
    ),
    "host_votes_twice": PlantedBug(
        votes._add_vote, "command.host not in list_voted_hosts(check.votes)", "True"
    ),
    "first_score_is_the_reward": PlantedBug(votes._apply_rescores, "(is_alone and", "(True and"),
    "vote_holds_no_verified_sample": PlantedBug(
        audits.hold_suspected_samples, "sample.worker_id in suspicions", "False"
    ),
    "winner_is_outvoted": PlantedBug(
        voters.record_disagreements, "for host in outvoted_hosts", "for host in [decision.host]"
    ),
}
