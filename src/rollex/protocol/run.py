"""What a run trains: its plug-ins, sampling parameters and problems."""

from typing import Annotated, Any

from msgspec import Meta, Struct, field

from rollex.protocol.limits import MAX_TOKENS_PER_SAMPLE


class PluginSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """An entry-point name and the keyword arguments of its constructor."""

    name: str
    options: dict[str, Any] = field(default_factory=dict)


class SamplingParameters(Struct, frozen=True, forbid_unknown_fields=True):
    max_tokens: Annotated[int, Meta(ge=1, le=MAX_TOKENS_PER_SAMPLE)] = 23
    temperature: Annotated[float, Meta(gt=0, le=100)] = 1.0


class Problem(Struct, frozen=True, array_like=True):
    """A prompt and the JSON-like data that scores a completion of it.

    `reference` is None on a worker when the operator keeps references private.
    """

    prompt: str
    reference: Any = None
