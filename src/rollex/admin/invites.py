"""Find the invite that an operator names, and resume suspended ones."""

import re

from rollex.admin.listing import list_all
from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import ResumeInvites
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import decode_invite
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.queries import ListInvites


async def find_invite_id(ledger: LedgerClient, text: str) -> bytes:
    """`text` is an invite code, or a hexadecimal prefix of exactly one invite's ID."""
    if not re.fullmatch("[0-9a-fA-F]+", text):
        return compute_digest(decode_invite(text).token)
    invite_ids = [invite.invite_id for invite in await list_all(ledger, ListInvites)]
    matches = [invite_id for invite_id in invite_ids if invite_id.hex().startswith(text.lower())]
    if len(matches) != 1:
        raise RefusedError(
            Reason.NOT_FOUND, f"{len(matches)} invites have an ID that starts with {text!r}"
        )
    return matches[0]


async def resume_invites(ledger: LedgerClient, text: str | None) -> int:
    """Resume the invite that `text` names, or all if it is None. Return how many were suspended."""
    if text is None:
        invites = await list_all(ledger, ListInvites)
        invite_ids = [invite.invite_id for invite in invites if invite.is_suspended]
    else:
        invite_ids = [await find_invite_id(ledger, text)]
    resumed_count = 0
    # An empty command also ends the suspension of imported invites.
    for start in range(0, max(len(invite_ids), 1), MAX_SAMPLES_PER_COMMAND):
        command = ResumeInvites(invite_ids[start : start + MAX_SAMPLES_PER_COMMAND])
        resumed_count += await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    return resumed_count
