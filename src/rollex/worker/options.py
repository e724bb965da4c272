"""Settings of the worker loop."""

from msgspec import Struct

from rollex.protocol.limits import MAX_LEASES_PER_SESSION


class WorkerOptions(Struct, frozen=True):
    name: str = ""
    # While the outbox is at either limit, the worker asks for no leases.
    max_unacknowledged_samples: int = MAX_LEASES_PER_SESSION
    # Each unfinished lease reserves the size of its largest possible payload.
    max_outbox_bytes: int = 64_000_000
    # Most batches that wait in the queue for each slot; 0 turns prefetching off.
    max_prefetch_batches: int = 2
    # The uplink rate below which a busy gateway connection is at first mistaken for a dead one.
    min_upload_bytes_per_s: float = 500_000
    # How long a drain waits for acknowledgements. The rest stays in the outbox.
    drain_timeout_s: float = 30.0
