"""Options of the built-in learner."""

from typing import Annotated

from msgspec import Meta, Struct


class LearnerOptions(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    # Versions to publish before returning, in addition to those already published. None: no end.
    steps: Annotated[int, Meta(ge=0)] | None = None
    checkpoint_every_steps: Annotated[int, Meta(ge=1)] = 1
    # Seeds the initial weights and the warm start.
    seed: Annotated[int, Meta(ge=0)] = 0
    batch_samples: Annotated[int, Meta(ge=2, le=2048)] = 256
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 3e-4
    # The first and the last version of a call are always evaluated.
    evaluate_every_steps: Annotated[int, Meta(ge=1)] = 5
    # Send samples that the seeded screen flags to exact re-execution before training on them.
    screen: bool = True
