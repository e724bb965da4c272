"""Generation and verification with a causal language model, in float32 on the CPU."""

from collections.abc import Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import jinja2
import numpy as np
import transformers
from blake3 import blake3
from msgspec.structs import replace

from rollex.policies.huggingface.decoder import HuggingFaceDecoder
from rollex.policies.huggingface.export import correct_config_dtype
from rollex.policies.huggingface.model_files import ModelFiles
from rollex.policies.huggingface.network import PADDED_MODEL_TYPES, Network
from rollex.policies.huggingface.replay import (
    HuggingFaceReplay,
    check_architecture,
    compute_uncached_logits,
)
from rollex.policies.huggingface.tokenizer import write_files
from rollex.policies.interface import Agreement, Comparison, Decoder, GenerationRequest, Replay
from rollex.policies.stepwise import decode_requests
from rollex.policies.tolerant import (
    Logits,
    Tolerance,
    draw_noise,
    draw_token_noise,
    find_impossibility,
    find_invalid_value,
    has_stop_string,
)
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.reasoning import find_open_delimiter, is_delimiter_token, strip_reasoning

# The context with which a completion's first token is decoded.
_PROMPT_END_TOKEN_COUNT = 40
_FINGERPRINT_PROMPT = "Ünïcode, 数学 and  1,234.5\n\tdef f(): pass"


class HuggingFacePolicy:
    """`model` supplies the architecture and the tokenizer; weights come only from the run."""

    batch_size = 12
    sampling_options = ("top_p", "stop")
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
    ) -> None:
        self._tolerance = Tolerance(match_margin, mismatch_margin)
        self.files = ModelFiles(model, revision, use_auto_tokenizer, chat_template_kwargs)
        self.outage = self.files.outage
        self._use_chat_template = use_chat_template

    def encode_prompt(self, prompt: str) -> list[int]:
        """Return the token IDs that precede a generation. A trainer must use the same ones."""
        return self.files.encode_prompt(prompt, use_chat_template=self._use_chat_template)

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        with self.network.use_weights(weights):
            return decode_requests(self.create_decoder(), weights, requests)

    def create_decoder(self) -> Decoder:
        return HuggingFaceDecoder(
            self.network, self._encode_request, self.files.stop_ids, self._decode_text
        )

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay:
        prompt_ids = self.encode_prompt(request.prompt)
        rejection = self._reject_impossible(request, generation)
        return HuggingFaceReplay(
            self.network, self._tolerance, request, prompt_ids, generation, rejection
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

    def find_impossibility(self, request: GenerationRequest, generation: Generation) -> str | None:
        _, max_length = self._encode_request(request)
        vocabulary_size = self.files.text_config.vocab_size
        stop = request.sampling.stop
        is_stopped = partial(has_stop_string, stop, self._decode_text) if stop else None
        return find_impossibility(
            generation, max_length, vocabulary_size, self.files.stop_ids, is_stopped
        )

    def check_request(self, request: GenerationRequest) -> None:
        try:
            self._encode_request(request)
        except jinja2.TemplateError as error:
            raise ValueError(f"the chat template refuses the prompt: {error}") from error

    def check_weights(self, weights: Weights) -> None:
        """Version 0 creates a run, and also tests an architecture that no test covers."""
        self.network.check_weights(weights)
        if weights.version == 0 and self.files.text_config.model_type not in PADDED_MODEL_TYPES:
            check_architecture(self.files, weights, self._tolerance)

    def compute_logits(self, weights: Weights, prompt: str, generation: Generation) -> Logits:
        """Return the logits [step, token] from one teacher-forced pass, without a cache."""
        prompt_ids = self.encode_prompt(prompt)
        return compute_uncached_logits(self.network, weights, prompt_ids, generation)

    def decode_tokens(self, generation: Generation) -> str:
        return str(self.files.tokenizer.decode(generation.token_ids, skip_special_tokens=True))

    def decode_final_text(self, generation: Generation) -> str:
        return strip_reasoning(self._decode_with_delimiters(generation))

    def decode_continuation(self, prompt: str, generation: Generation) -> tuple[str, str]:
        generation = self._remove_stop_token(generation)
        end_ids = self.encode_prompt(prompt)[-_PROMPT_END_TOKEN_COUNT:]
        prompt_end, indentation = self._decode_text(end_ids), ""
        # SentencePiece drops the first space of a text, which after a line break is indentation.
        if prompt.endswith("\n") and not (self._use_chat_template and self.files.has_chat_template):
            first_ids = generation.token_ids[:1].tolist()
            joined = self._decode_text(end_ids + first_ids)
            indentation = " " * (joined == f"{prompt_end} {self._decode_text(first_ids)}")
        text = indentation + self._decode_with_delimiters(generation)
        rendered_end = self.files.render_prompt_end(
            prompt, use_chat_template=self._use_chat_template
        )
        final_text = strip_reasoning(find_open_delimiter(rendered_end) + text)
        return indentation + self.decode_tokens(generation), final_text

    def copy_model_files(self, directory: Path) -> None:
        """Write what `from_pretrained` needs beside the weights."""
        write_files(directory, self.files.contents)
        if (directory / "model.safetensors").exists():
            correct_config_dtype(directory / "config.json", directory / "model.safetensors")

    def compute_fingerprint(self) -> bytes:
        """Covers what must agree exactly. A minor release may change an architecture's formulas."""
        release = transformers.__version__.split(".")[:2]
        noise_order = draw_noise(0, 0, 64).argsort().tolist()
        facts = (release, self.encode_prompt(_FINGERPRINT_PROMPT), noise_order)
        return blake3(self.files.digest + repr(facts).encode()).digest()

    @cached_property
    def network(self) -> Network:
        return Network(self.files)

    def _reject_impossible(
        self, request: GenerationRequest, generation: Generation
    ) -> Comparison | None:
        _, max_length = self._encode_request(request)
        if detail := find_invalid_value(generation, max_length, self.files.text_config.vocab_size):
            return Comparison(Agreement.MISMATCH, detail)
        if not (detail := self.find_impossibility(request, generation)):
            return None
        # An honest sample that 0.4.0 stored may continue after one of these tokens.
        is_forged = self.files.config_only_stop_ids.isdisjoint(generation.token_ids)
        # The fingerprint does not cover decoding, which decides where a stop string ends it.
        is_forged = is_forged and not request.sampling.stop
        return Comparison(Agreement.MISMATCH if is_forged else Agreement.DOUBTFUL, detail)

    def _remove_stop_token(self, generation: Generation) -> Generation:
        """A tokenizer need not mark it as special. One that delimits reasoning stays."""
        last_ids = generation.token_ids[-1:].tolist()
        if self.files.stop_ids.isdisjoint(last_ids) or is_delimiter_token(
            self._decode_text(last_ids)
        ):
            return generation
        return replace(generation, token_ids=generation.token_ids[:-1])

    def _decode_with_delimiters(self, generation: Generation) -> str:
        is_text = ~np.isin(generation.token_ids, list(self.files.control_ids))
        return self._decode_text(generation.token_ids[is_text].tolist())

    def _decode_text(self, token_ids: list[int]) -> str:
        """Keep special tokens, which a stop string may name."""
        return str(self.files.tokenizer.decode(token_ids))

    def _encode_request(self, request: GenerationRequest) -> tuple[list[int], int]:
        """Return the prompt's token IDs and the maximum length of its completion."""
        prompt_ids = self.encode_prompt(request.prompt)
        context_length = self.files.context_length
        if not 0 < len(prompt_ids) < context_length:
            raise ValueError(
                f"the prompt has {len(prompt_ids)} tokens; expected 1 to {context_length - 1}"
            )
        return prompt_ids, min(request.sampling.max_tokens, context_length - len(prompt_ids))
