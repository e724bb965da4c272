"""The shape of the load, and how the machine's cores are divided among the roles."""

from pathlib import Path

from msgspec import Struct

TOKENS_PER_SAMPLE = 2000
PAYLOAD_BYTES = 8 * TOKENS_PER_SAMPLE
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

    @property
    def load_process_count(self) -> int:
        return max(1, min(self.core_count * 10 // 32, self.identity_count))

    @property
    def gateway_count(self) -> int:
        return max(1, self.core_count * 8 // 32)

    @property
    def verifier_count(self) -> int:
        return max(1, self.core_count * 5 // 32)


class Identity(Struct, frozen=True):
    """One worker. It has up to `concurrency` samples in generation, and as many unacknowledged."""

    invite: str
    gateway_url: str
    concurrency: int
    rate_per_s: float | None


class LoadPlan(Struct, frozen=True):
    """The input of one load process."""

    identities: list[Identity]
    result_path: str
    downloads_weights: bool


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
