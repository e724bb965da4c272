"""Checks the operator's signatures, and follows the rotation of the operator's keys and CA."""

import contextlib
import ssl
from collections.abc import Sequence
from typing import TypeVar

from nacl.signing import VerifyKey

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import InviteCode
from rollex.protocol.signing import (
    Delegation,
    SignedDocument,
    TrustRoot,
    open_delegation,
    open_document,
    open_succession,
)
from rollex.transport.security import DelegatingContext
from rollex.worker.disk import TrustState, WorkerDisk
from rollex.worker.link import create_ssl_context

T = TypeVar("T")


class OperatorTrust:
    def __init__(self, invite: InviteCode, disk: WorkerDisk) -> None:
        self._invite = invite
        self._disk = disk
        stored = disk.load_trust_state(invite.operator_key)
        self._state = stored or TrustState((), {invite.operator_key: 0})

    def open_document(self, signed: SignedDocument, document_type: type[T]) -> T:
        try:
            operator_key, document = self._verify_document(signed, document_type)
        except RefusedError:
            self._follow_successions(signed.delegation.successions if signed.delegation else ())
            operator_key, document = self._verify_document(signed, document_type)
        if delegation := open_delegation(VerifyKey(operator_key), signed):
            self._apply_delegation(operator_key, delegation)
        return document

    def list_authorities(self) -> list[bytes | None]:
        """Return the CA certificates of the trust roots that are not retired."""
        first_root = TrustRoot(self._invite.operator_key, self._invite.ca_certificate)
        return [
            root.ca_certificate
            for root in (first_root, *self._state.later_roots)
            if root.operator_key in self._state.min_generations
        ]

    def create_ssl_context(self) -> ssl.SSLContext:
        """Return a context that follows `list_authorities`."""
        return DelegatingContext(lambda: create_ssl_context(*self.list_authorities()))

    def _verify_document(self, signed: SignedDocument, document_type: type[T]) -> tuple[bytes, T]:
        *earlier_keys, newest_key = self._state.min_generations
        for operator_key in earlier_keys:
            with contextlib.suppress(RefusedError):
                return operator_key, open_document(VerifyKey(operator_key), signed, document_type)
        return newest_key, open_document(VerifyKey(newest_key), signed, document_type)

    def _follow_successions(self, successions: Sequence[SignedDocument]) -> None:
        """Only the newest key may name a successor, so a replaced key cannot name a second one."""
        for signed in successions:
            later_roots, min_generations = self._state
            with contextlib.suppress(RefusedError):
                root = open_succession(VerifyKey([*min_generations][-1]), signed)
                self._set_state((*later_roots, root), min_generations | {root.operator_key: 0})

    def _apply_delegation(self, operator_key: bytes, delegation: Delegation) -> None:
        later_roots, min_generations = self._state
        if delegation.generation < min_generations[operator_key]:
            detail = f"the operator has retired manifest key {delegation.generation}"
            raise RefusedError(Reason.UNAUTHENTICATED, detail)
        if delegation.min_generation > min_generations[operator_key]:
            kept = dict([*min_generations.items()][[*min_generations].index(operator_key) :])
            self._set_state(later_roots, kept | {operator_key: delegation.min_generation})

    def _set_state(
        self, later_roots: tuple[TrustRoot, ...], min_generations: dict[bytes, int]
    ) -> None:
        self._state = TrustState(later_roots, min_generations)
        self._disk.save_trust_state(self._invite.operator_key, self._state)
