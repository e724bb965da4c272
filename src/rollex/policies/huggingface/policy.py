"""Generation and verification with a causal language model, in float32 on the CPU."""

import contextlib
import json
import math
from collections.abc import Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import transformers
from blake3 import blake3

from rollex.installers import format_dependency_command
from rollex.policies.huggingface.decoder import HuggingFaceDecoder
from rollex.policies.huggingface.export import correct_config_dtype, export_weights
from rollex.policies.huggingface.model_files import ModelFiles, read_cached_revisions
from rollex.policies.huggingface.network import PADDED_MODEL_TYPES, Network
from rollex.policies.huggingface.replay import (
    HuggingFaceReplay,
    check_architecture,
    compute_uncached_logits,
)
from rollex.policies.interface import Agreement, Comparison, Decoder, GenerationRequest, Replay
from rollex.policies.stepwise import decode_requests
from rollex.policies.text import TextPolicy, write_files
from rollex.policies.tolerant import (
    Logits,
    Tolerance,
    draw_noise,
    draw_token_noise,
    find_invalid_value,
)
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.prompts import decode_conversation

_FINGERPRINT_PROMPT = "Ünïcode, 数学 and  1,234.5\n\tdef f(): pass"


class HuggingFacePolicy(TextPolicy):
    """The learner reads the architecture and tokenizer from `model`, and stores them in the run."""

    batch_size = 12
    uses_position_seeds = True
    draw_token_noise = staticmethod(draw_token_noise)

    def __init__(
        self,
        model: str,
        revision: str | None = None,
        use_chat_template: bool = True,
        match_margin: float = Tolerance.match_margin,
        mismatch_margin: float = Tolerance.mismatch_margin,
        use_auto_tokenizer: bool = True,
        chat_template_kwargs: dict[str, Any] | None = None,
        policy_file: bytes | None = None,
    ) -> None:
        self._model = model
        options = use_chat_template, match_margin, mismatch_margin, use_auto_tokenizer
        self._load_stored = partial(type(self), model, revision, *options, chat_template_kwargs)
        contents = None if policy_file is None else json.loads(policy_file)
        self._tolerance = Tolerance(match_margin, mismatch_margin)
        self.files = ModelFiles(model, revision, use_auto_tokenizer, chat_template_kwargs, contents)
        self.outage = self.files.outage
        sizes = self.files.text_config.vocab_size, self.files.context_length
        super().__init__(self.files, *sizes, use_chat_template)

    def create_policy_file(self) -> bytes:
        return json.dumps(self.files.contents).encode()

    def find_run_policy(self, run_fingerprint: bytes) -> "HuggingFacePolicy | None":
        """A run of 0.6.0 stores no files, and its model's branch on the Hub may have moved."""
        for contents in read_cached_revisions(self._model):
            with contextlib.suppress(RollexError, ValueError):
                policy = self._load_stored(json.dumps(contents).encode())
                if policy.compute_fingerprint() == run_fingerprint:
                    return policy
        return None

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        with self.network.use_weights(weights):
            return decode_requests(self.create_decoder(), weights, requests)

    def create_decoder(self) -> Decoder:
        return HuggingFaceDecoder(self.network, self.encode_request, self.is_stopped)

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay:
        prompt_ids = self.encode_prompt(request.prompt)
        rejection = self._reject_impossible(request, generation)
        tolerance = self._tolerance
        # A worker of 0.7.0 escapes such a character as its own Python does, so it is never banned.
        if self._uses_chat_template and self.files.list_printed_characters(
            decode_conversation(request.prompt)
        ):
            tolerance = Tolerance(tolerance.match_margin, math.inf)
        return HuggingFaceReplay(
            self.network, tolerance, request, prompt_ids, generation, rejection
        )

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        return [
            self.start_replay(request, generation).check_segment(weights, len(generation.token_ids))
            for request, generation in zip(requests, generations, strict=True)
        ]

    def check_weights(self, weights: Weights) -> None:
        """Version 0 creates a run, and also tests an architecture that no test covers."""
        self.network.check_weights(weights)
        if weights.version == 0 and self.files.text_config.model_type not in PADDED_MODEL_TYPES:
            check_architecture(self.files, weights, self._tolerance)

    def export_weights(self, model: Any) -> bytes:
        """Return the version for a trainer's `transformers` model, in dithered bfloat16."""
        return export_weights(model)

    def compute_logits(self, weights: Weights, prompt: str, generation: Generation) -> Logits:
        """Return the logits [step, token] from one teacher-forced pass, without a cache."""
        prompt_ids = self.encode_prompt(prompt)
        return compute_uncached_logits(self.network, weights, prompt_ids, generation)

    def copy_model_files(self, directory: Path) -> None:
        """Write what `from_pretrained` needs beside the weights."""
        write_files(directory, self.files.contents)
        if (directory / "model.safetensors").exists():
            correct_config_dtype(directory / "config.json", directory / "model.safetensors")

    def compute_fingerprint(self) -> bytes:
        """Covers what must agree exactly. A minor release may change an architecture's formulas."""
        return self._compute_fingerprints([transformers.__version__.split(".")[:2]])[0]

    def explain_fingerprint(self, run_fingerprint: bytes) -> str:
        """Name the minor release of `transformers` that gives `run_fingerprint`, if one does."""
        newest_major = int(transformers.__version__.partition(".")[0]) + 1
        releases = [
            [str(major), str(minor)] for major in range(5, newest_major + 1) for minor in range(100)
        ]
        fingerprints = self._compute_fingerprints(releases)
        if run_fingerprint not in fingerprints:
            return ""
        release = ".".join(releases[fingerprints.index(run_fingerprint)])
        return (
            f"the run needs transformers {release}, and this machine has "
            f"{transformers.__version__}: "
            + format_dependency_command(f"transformers=={release}.*")
        )

    def _compute_fingerprints(self, releases: list[list[str]]) -> list[bytes]:
        noise_order = draw_noise(0, 0, 64).argsort().tolist()
        prompt_ids, digest = self.encode_prompt(_FINGERPRINT_PROMPT), self.files.digest
        return [
            blake3(digest + repr((release, prompt_ids, noise_order)).encode()).digest()
            for release in releases
        ]

    @cached_property
    def network(self) -> Network:
        return Network(self.files)

    def _reject_impossible(
        self, request: GenerationRequest, generation: Generation
    ) -> Comparison | None:
        _, max_length = self.encode_request(request)
        if detail := find_invalid_value(generation, max_length, self.files.text_config.vocab_size):
            return Comparison(Agreement.MISMATCH, detail)
        if not (detail := self.find_impossibility(request, generation)):
            return None
        # An honest sample that 0.4.0 stored may continue after one of these tokens.
        is_forged = self.files.config_only_stop_ids.isdisjoint(generation.token_ids)
        # The fingerprint does not cover decoding, which decides where a stop string ends it.
        is_forged = is_forged and not request.sampling.stop
        return Comparison(Agreement.MISMATCH if is_forged else Agreement.DOUBTFUL, detail)
