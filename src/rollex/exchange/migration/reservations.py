"""Format 5 disclosed a task's one seed with its lease, so no such lease may be revealed."""

from rollex.exchange.cell.scheduling.leases import abandon_sample
from rollex.exchange.cell.scheduling.state import LeaseLoss
from rollex.exchange.state import State
from rollex.protocol.samples import SampleState


def cancel_leases(state: State) -> None:
    """Their tasks are reopened, and the loss counts against neither a task nor a worker."""
    for sample in [each for each in state.cell.samples if each.state < SampleState.ACKNOWLEDGED]:
        abandon_sample(state.cell, sample, LeaseLoss.CANCELLED)
