"""The shape of the load, and how the machine's cores are divided among the roles."""

from pathlib import Path
from typing import Literal

from msgspec import Struct

from rollex.learner.batches import Rank

TOKENS_PER_SAMPLE = 2000
PAYLOAD_BYTES = 8 * TOKENS_PER_SAMPLE
# For each cell.
SAMPLES_PER_STEP = 65_536
# An identity's share of the load is proportional to its rank to the power of minus this.
ZIPF_EXPONENT = 0.8


class SaturateOptions(Struct, frozen=True, kw_only=True):
    """Without `rate_per_s`, every identity submits as fast as the cluster answers."""

    duration_s: float
    warmup_s: float
    identity_count: int
    rate_per_s: float | None
    core_count: int
    directory: Path
    nats_server_path: Path | None
    downloads_weights: bool = True
    cell_count: int = 1

    @property
    def load_process_count(self) -> int:
        return max(1, min(self.core_count * 6 // 32, self.identity_count))

    @property
    def gateway_count(self) -> int:
        return max(1, self.core_count * 8 // 32 // self.cell_count)

    @property
    def verifier_count(self) -> int:
        return max(1, self.core_count * 5 // 32 // self.cell_count)


class Identity(Struct, frozen=True):
    """One worker. It has up to `concurrency` samples in generation, and as many unacknowledged."""

    invite: str
    # The one gateway that it may use in each cell.
    gateway_urls: list[str]
    concurrency: int
    rate_per_s: float | None


class LoadPlan(Struct, frozen=True, tag=True):
    """The input of one load process."""

    identities: list[Identity]
    downloads_weights: bool


class RankPlan(Struct, frozen=True, tag=True):
    rank: Rank


class RolePlan(Struct, frozen=True, tag=True):
    """A process of the system. `node_index` applies to a replica or a store."""

    role: Literal["replica", "store", "gateway", "verifier"]
    cell_index: int
    node_index: int | None = None


Plan = LoadPlan | RankPlan | RolePlan


def compute_weights(identity_count: int) -> list[float]:
    """Return each identity's load relative to the smallest, largest first."""
    return [(identity_count / rank) ** ZIPF_EXPONENT for rank in range(1, identity_count + 1)]


def assign_evenly(weights: list[float], bin_count: int) -> list[int]:
    """Return a bin index for each of the descending `weights`, so that the bins' sums are close."""
    totals = [0.0] * bin_count
    indexes = []
    for weight in weights:
        indexes.append(totals.index(min(totals)))
        totals[indexes[-1]] += weight
    return indexes
