"""Invites, and the count of the machines that each has enrolled."""

from itertools import islice

from rollex.exchange.root.state import RootState
from rollex.protocol.commands import CreateInvite, ImportAccounts, ResumeInvites, RevokeInvite
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import DEFAULT_MAX_INVITE_USES
from rollex.protocol.queries import AreInvitesIgnored, ListInvites
from rollex.protocol.records import Invite


def create_invite(state: RootState, command: CreateInvite) -> None:
    invite = Invite(command.invite_id, command.label, command.account, command.max_uses)
    state.invites.setdefault(command.invite_id, invite)


def revoke_invite(state: RootState, command: RevokeInvite) -> Invite:
    invite = state.invites.get(command.invite_id)
    if invite is None and state.are_invites_suspended:
        # A repeated import may create it again.
        invite = state.invites[command.invite_id] = Invite(command.invite_id, "lost in a restore")
    if invite is None:
        raise RefusedError(Reason.NOT_FOUND, f"there is no invite {command.invite_id.hex()}")
    invite.is_revoked, invite.is_suspended = True, False
    return invite


def resume_invites(state: RootState, command: ResumeInvites) -> int:
    state.are_invites_suspended, resumed_count = False, 0
    for invite in filter(None, map(state.invites.get, command.invite_ids)):
        resumed_count += invite.is_suspended
        invite.is_suspended = False
    return resumed_count


def list_invites(state: RootState, query: ListInvites) -> list[Invite]:
    return list(islice(islice(state.invites.values(), query.offset, None), query.limit))


def import_invites(state: RootState, command: ImportAccounts) -> None:
    for imported in command.accounts:
        invite = Invite(imported.invite_id, "import", imported.name)
        invite.is_suspended = state.are_invites_suspended
        state.invites.setdefault(imported.invite_id, invite).max_uses = imported.machine_count


def get_usable_invite(state: RootState, invite_id: bytes, public_key: bytes) -> Invite:
    """A machine of an abandoned cell may use a used-up invite, or a revoked open one.

    The root does not know which was its own, and an account's revoked invite may have leaked.
    """
    invite, is_returning = state.invites.get(invite_id), public_key in state.bans_by_returning_key
    if invite is None and state.is_restored:
        raise RefusedError(
            Reason.UNAVAILABLE,
            "the cluster was restored from a backup without this invite; if this lasts, ask the "
            "operator for a new one",
        )
    if invite is None:
        raise RefusedError(Reason.INVALID_INVITE, "this cluster did not issue the invite")
    if invite.is_revoked and not (is_returning and invite.account is None):
        raise RefusedError(Reason.INVALID_INVITE, "the operator has revoked the invite")
    if invite.is_suspended:
        raise RefusedError(
            Reason.UNAVAILABLE, "the operator has not yet resumed the invite after a restore"
        )
    max_uses = DEFAULT_MAX_INVITE_USES if invite.max_uses is None else invite.max_uses
    if invite.use_count >= max_uses and not is_returning:
        raise RefusedError(
            Reason.INVALID_INVITE, f"the invite has enrolled its {max_uses} machines"
        )
    return invite


def record_enrollment(state: RootState, invite_id: bytes, public_key: bytes) -> None:
    if state.bans_by_returning_key.pop(public_key, None) is None:
        state.invites[invite_id].use_count += 1


def are_invites_ignored(state: RootState, query: AreInvitesIgnored) -> list[bool]:
    return [_is_invite_ignored(state, invite_id, account) for invite_id, account in query.invites]


def _is_invite_ignored(state: RootState, invite_id: bytes, account: str) -> bool:
    invite = state.invites.get(invite_id)
    # Open invites, which name no account, create the names with "#".
    return invite is None or invite.account != (None if "#" in account else account)
