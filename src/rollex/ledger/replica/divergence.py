"""Compares the checksums that the replicas compute of their state at fixed log indexes. No I/O."""

from rollex.protocol.errors import RollexError

KEPT_CHECKSUM_COUNT = 128

# By log index.
Checksums = dict[int, bytes]


class DivergenceError(RollexError):
    """Both peers agree on a checksum that differs from this replica's."""

    def __init__(self, log_index: int) -> None:
        super().__init__(
            f"its state differs from both other nodes' at log index {log_index}; stop it, move "
            "its data directory away and start it again"
        )


class ChecksumComparison:
    def __init__(self) -> None:
        self.own_checksums: Checksums = {}
        # The first index at which a peer differs and no peer agrees. The replica may be the one
        # that is wrong, so nothing that depends on its state may leave it.
        self.disputed_index: int | None = None
        self._peer_checksums: dict[int, Checksums] = {}
        # The last index at which a peer agrees.
        self.confirmed_index = 0

    def add_own_checksums(self, checksums: Checksums) -> None:
        self.own_checksums |= checksums
        while len(self.own_checksums) > KEPT_CHECKSUM_COUNT and self.disputed_index is None:
            del self.own_checksums[next(iter(self.own_checksums))]

    def compare_with_peers(self, peer_checksums: dict[int, Checksums]) -> None:
        """Take the reachable peers' checksums, by node index. Raises `DivergenceError`."""
        self._peer_checksums |= peer_checksums
        self.disputed_index = None
        for index, checksum in self.own_checksums.items():
            others = [
                checksums[index]
                for checksums in self._peer_checksums.values()
                if index in checksums
            ]
            if index <= self.confirmed_index or not others:
                continue
            if checksum in others:
                self.confirmed_index = index
                continue
            self.disputed_index = index
            if others.count(others[0]) > 1:
                raise DivergenceError(index)
            return
