"""What each role may ask of a replica, and the run as each may see it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from rollex.ledger.client.replica_protocol import DONE, WITNESS_ROLES, Method
from rollex.ledger.replica.calls import Responder
from rollex.protocol import queries
from rollex.protocol.blobs import DIGEST_BYTES
from rollex.protocol.commands import Command, ReportVerdicts, TakeChecks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Query, RunView
from rollex.protocol.records import Run
from rollex.protocol.roles import LIMITED_ROLES, Role, check_role
from rollex.protocol.run import AddedProblems, ScoringCases
from rollex.protocol.signing import Signer

ROLES_BY_METHOD: dict[int, tuple[Role, ...]] = dict.fromkeys(
    (Method.SUBMIT, Method.QUERY, Method.GET_NODE_STATUS), LIMITED_ROLES
) | {Method.REPORT_COMMIT_POINTS: WITNESS_ROLES}

_ROLES_BY_QUERY: dict[type, tuple[Role, ...]] = {
    queries.GetPosition: LIMITED_ROLES,
    queries.GetRun: LIMITED_ROLES,
    queries.GetStatus: LIMITED_ROLES,
    queries.ListCellsAhead: LIMITED_ROLES,
    queries.ListUnreachableCells: LIMITED_ROLES,
    queries.ListSilentCells: LIMITED_ROLES,
    queries.ReadSamples: LIMITED_ROLES,
    queries.ReadLocalSamples: (Role.VERIFIER,),
    queries.ListDeletedBlobs: (Role.VERIFIER,),
    queries.ListBanChanges: (Role.GATEWAY,),
    queries.GetPreviousWorkerId: (Role.GATEWAY,),
    queries.GetCredits: (Role.GATEWAY,),
    queries.AreInvitesIgnored: (Role.GATEWAY,),
    queries.ScreenApplicants: (Role.GATEWAY,),
    queries.IsCheckpointDue: (Role.LEARNER,),
    queries.SumWeightChanges: (Role.LEARNER,),
    queries.ListRestartPoints: (Role.LEARNER,),
    queries.ListNeededCheckpoints: (Role.LEARNER,),
    queries.ListReleasedCheckpoints: (Role.LEARNER,),
    queries.CountReadySamples: (Role.LEARNER,),
    queries.GetStepPhase: (Role.LEARNER,),
    queries.ListBatches: (Role.LEARNER,),
    queries.ListCurrentCells: (Role.LEARNER,),
    queries.GetBatch: (Role.LEARNER,),
    queries.GetHistory: (Role.DASHBOARD,),
    queries.GetLeaderboard: (Role.DASHBOARD,),
    queries.ListAccounts: (Role.DASHBOARD,),
    queries.ListBans: (Role.DASHBOARD,),
    queries.ListBundles: (Role.DASHBOARD,),
    queries.ListSteps: (Role.DASHBOARD,),
    queries.ListWorkers: (Role.DASHBOARD,),
}

_view_decoder: "msgspec.msgpack.Decoder[RunView | None]" = msgspec.msgpack.Decoder(RunView | None)


def check_access(role: Role, message: Command[Any] | Query[Any], host: str = "") -> None:
    """`role` and `host` are those that the connection has authenticated."""
    message_type = type(message)
    roles = (
        (message.role,) if isinstance(message, Command) else _ROLES_BY_QUERY.get(message_type, ())
    )
    check_role(role, roles, message_type.__name__)
    if (
        role is Role.VERIFIER
        and isinstance(message, TakeChecks | ReportVerdicts)
        and message.host != host
    ):
        raise RefusedError(
            Reason.FORBIDDEN, f"the secret of host {host!r} cannot vote as {message.host!r}"
        )


def create_gateway_view(view: RunView, signer: Signer) -> RunView:
    """Sign what workers must trust, and omit the digests that would fetch private references."""
    description = replace(view.run.description, releases=view.manifest.releases)
    return replace(
        view,
        run=replace(_omit_references(view.run), problem_sets=()),
        signed_documents=(signer.sign_document(description), signer.sign_document(view.manifest)),
    )


def create_role_view(
    role: Role, load_signer: Callable[[], Signer] | None, view: RunView
) -> RunView:
    """Only a gateway gets the key of download tokens, and a dashboard needs only the prompts."""
    if role is Role.GATEWAY:
        return view if load_signer is None else create_gateway_view(view, load_signer())
    run = _omit_references(view.run) if role is Role.DASHBOARD else view.run
    return replace(view, run=run, gateway_key=b"")


def _omit_references(run: Run) -> Run:
    problem_sets = tuple(
        replace(each, added=each.added and _omit_added_references(each.added))
        for each in run.problem_sets
    )
    return replace(
        run,
        problems=run.description.problems,
        problems_hash=bytes(DIGEST_BYTES),
        problem_sets=problem_sets,
        scoring_cases=ScoringCases(),
        references=None,
        source_digests={},
    )


def _omit_added_references(added: AddedProblems) -> AddedProblems:
    return AddedProblems(added.environment, added.prompts, added.prompts)


@dataclass(frozen=True)
class RoleViewResponder:
    """Answers the `GetRun` of a limited role."""

    responder: Responder
    role: Role
    load_signer: Callable[[], Signer] | None

    def reply(self, *parts: bytes) -> None:
        if parts[0] == DONE and (view := _view_decoder.decode(parts[1])) is not None:
            parts = (
                DONE,
                msgspec.msgpack.encode(create_role_view(self.role, self.load_signer, view)),
            )
        self.responder.reply(*parts)

    def refuse(self, error: RefusedError) -> None:
        self.responder.refuse(error)
