"""The `int8` policy. Only a process that generates or audits starts an engine."""

import json
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
import safetensors.numpy
from blake3 import blake3

from rollex.policies.int8.decoder import Int8Decoder
from rollex.policies.int8.engine import Int8Engine
from rollex.policies.int8.export import dequantize_parameters, export_model
from rollex.policies.int8.model_file import (
    PROBE_TEXT,
    check_template_options,
    create_model_file,
    create_sample_file,
    decode_model_file,
    encode_model_file,
)
from rollex.policies.int8.probe import compute_probe_digest
from rollex.policies.int8.replay import Int8Replay, run_replays
from rollex.policies.int8.sampling import draw_token_noise
from rollex.policies.int8.selection import start_engine
from rollex.policies.int8.tensors import check_tensors
from rollex.policies.int8.tokenizer import StoredTokenizer
from rollex.policies.int8.turns import EpisodeTextPolicy
from rollex.policies.interface import Comparison, EngineOptions, GenerationRequest
from rollex.policies.stepwise import decode_requests
from rollex.policies.text import write_files
from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.run import SamplingParameters
from rollex.subprocesses import count_usable_cores

_DECODED_PROBE_TOKEN_COUNT = 512
_STEPS_PER_AUDIT_CALL = 4

_logger = logging.getLogger(__name__)


class Int8Policy(EpisodeTextPolicy):
    """The learner reads `model`. Every other role gets the `policy_file` that it has stored."""

    batch_size = 16
    uses_position_seeds = True
    # For the seeded screen: the median log-odds gap from a float32 trainer's SmolLM2, in nats.
    rounding_gap = 0.12
    draw_token_noise = staticmethod(draw_token_noise)
    create_sample_file = staticmethod(create_sample_file)
    # `model` of each run that this process has opened. A trainer and its client have two instances.
    _opened_models: ClassVar[set[str]] = set()

    def __init__(
        self,
        model: str,
        revision: str | None = None,
        use_chat_template: bool = True,
        chat_template_kwargs: dict[str, Any] | None = None,
        policy_file: bytes | None = None,
    ) -> None:
        self._file = file = (
            create_model_file(model, revision, use_chat_template, chat_template_kwargs)
            if policy_file is None
            else decode_model_file(policy_file)
        )
        self.architecture = architecture = file.architecture
        sizes = architecture.vocabulary_size, architecture.context_length
        super().__init__(StoredTokenizer(file.tokenizer), *sizes, use_chat_template)
        self._model, self._has_checked_fidelity = model, False
        self._engine: Int8Engine | None = None
        self._engine_settings = EngineOptions(thread_count=count_usable_cores()), 1

    def create_policy_file(self) -> bytes:
        """Only a new run is refused, since an existing one cannot change its policy's options."""
        check_template_options(self._file)
        return encode_model_file(self._file)

    def start_engine(self, options: EngineOptions, sampling: SamplingParameters) -> str:
        self._engine, self._engine_settings = None, (options, sampling.max_tokens)
        engine = self._get_engine()
        self.batch_size = engine.batch_size
        if options.is_auditing and options.batch_size is None:
            # A call's verdicts arrive together, so it gets only enough samples to fill its steps.
            count = _STEPS_PER_AUDIT_CALL * engine.device.prefill_row_count // sampling.max_tokens
            self.batch_size = min(max(2, count), engine.batch_size)
        return engine.device.name

    def compute_fingerprint(self) -> bytes:
        """It covers the model's files and this machine's results, and no library release."""
        self._tokenizer.check_unicode_tables()
        digest = self._file.probe_digest
        if self._engine is not None:
            digest = compute_probe_digest(self.architecture, self._engine.device.create_backend)
        stride = 1 + self._vocabulary_size // _DECODED_PROBE_TOKEN_COUNT
        text = self._tokenizer.decode_text(list(range(0, self._vocabulary_size, stride)))
        facts = self._file.source_files, self.encode_prompt(PROBE_TEXT), text
        return blake3(digest + json.dumps(facts).encode()).digest()

    def create_decoder(self) -> Int8Decoder:
        options, _ = self._engine_settings
        return Int8Decoder(self._get_engine(), self, adapts_to_speed=options.batch_size is None)

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        return decode_requests(self.create_decoder(), weights, requests)

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Int8Replay:
        return Int8Replay(self._get_engine(), self, request, generation)

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        replays = [self.start_replay(*pair) for pair in zip(requests, generations, strict=True)]
        for replay, generation in zip(replays, generations, strict=True):
            replay.add_segment(len(generation.token_ids))
        run_replays(self._get_engine(), weights, replays)
        return [replay.comparison for replay in replays]

    def check_weights(self, weights: Weights) -> None:
        check_tensors(self.architecture, weights.buffer)

    def record_open_session(self) -> None:
        self._opened_models.add(self._model)

    def export_weights(self, model: Any, max_divergence: float | None = None) -> bytes:
        """Return the version for a trainer's `transformers` model, which should be in float32.

        The first call raises `ConfigError` if int8 loses more than `max_divergence`. Once a session
        is open it only warns, since the run exists. The adapters of a `PeftModel` are merged. If
        FSDP2 has sharded the model, every rank must make this call.
        """
        from rollex.policies.int8 import fidelity

        data = export_model(self.architecture, model)
        if not self._has_checked_fidelity:
            check_tensors(self.architecture, data)
            # The trainer needs its GPU's memory.
            options = EngineOptions(device=DeviceKind.CPU, thread_count=count_usable_cores())
            device = start_engine(self.architecture, self._file.probe_digest, options, 1).device
            page_count = fidelity.PAGES_PER_PROMPT * len(fidelity.PROBE_PROMPTS)
            backend = device.create_backend(self.architecture, page_count)
            backend.load_weights(Weights(0, blake3(data).digest(), data))
            limit = fidelity.MAX_DIVERGENCE if max_divergence is None else max_divergence
            try:
                fidelity.check_fidelity(
                    self.architecture,
                    backend,
                    model,
                    self.encode_prompt,
                    limit,
                    self._context_length,
                )
            except ConfigError as error:
                if self._model not in self._opened_models:
                    raise
                _logger.warning("the run goes on, but %s", error)
            self._has_checked_fidelity = True
        return data

    def write_model(self, directory: Path, weights: Weights) -> None:
        """Write the float32 model that `weights` stand for, as `from_pretrained` reads it."""
        config = json.loads(self._file.source_files["config.json"])
        config |= {key: "float32" for key in ("dtype", "torch_dtype") if key in config}
        write_files(
            directory, self._file.source_files | {"config.json": json.dumps(config, indent=2)}
        )
        pairs = dequantize_parameters(self.architecture, weights.buffer)
        # `safetensors` ignores an array's strides.
        parameters = {name: np.ascontiguousarray(values) for name, values in pairs}
        safetensors.numpy.save_file(parameters, directory / "model.safetensors", {"format": "pt"})

    def _get_engine(self) -> Int8Engine:
        if self._engine is None:
            digest = self._file.probe_digest
            self._engine = start_engine(self.architecture, digest, *self._engine_settings)
        return self._engine
