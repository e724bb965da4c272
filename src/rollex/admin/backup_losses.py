"""Tells the operator what a backup lacks because no store holds its blobs."""

from collections.abc import Iterator, Sequence

from rollex.exchange.backup_losses import BackupLosses
from rollex.exchange.state import State
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE


def describe_losses(states: Sequence[State], losses: BackupLosses) -> Iterator[str]:
    for checkpoint in losses.checkpoints:
        yield f"The checkpoint of version {checkpoint.version}, or its weights, are incomplete."
    for cell_index, ban_index in sorted(losses.ban_positions):
        # The root may have the weights of a ban that the cell's survivor lacks.
        for ban in states[cell_index].cell.bans[ban_index : ban_index + 1]:
            yield f"The ban of worker {ban.worker_id} stays, but its evidence is incomplete."
    for pages in losses.page_ranges:
        yield describe_lost_pages(pages)


def describe_lost_pages(pages: range) -> str:
    first_id = pages.start * SAMPLES_PER_ARCHIVE_PAGE + 1
    last_id = pages.stop * SAMPLES_PER_ARCHIVE_PAGE
    return f"The records of samples {first_id} to {last_id} are lost."
