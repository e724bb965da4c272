"""Prompts, stop conditions and scored texts, for every policy that runs a language model."""

from collections.abc import Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, Protocol

import jinja2
import numpy as np
from msgspec.structs import replace

from rollex.policies.interface import GenerationRequest
from rollex.policies.stop_strings import remove_stop_string
from rollex.policies.tolerant import find_impossibility, find_invalid_value, has_stop_string
from rollex.protocol.payloads import Generation
from rollex.protocol.prompts import Message, decode_conversation, get_content
from rollex.protocol.reasoning import find_open_delimiter, is_delimiter_token, strip_reasoning

# The context with which a completion's first token is decoded.
_PROMPT_END_TOKEN_COUNT = 40
_END_MARKER = "\ue000"
# A sample's prompt is encoded for its check, its generation and its score.
_CACHED_PROMPT_COUNT = 64


class ChatTokenizer(Protocol):
    """A model's tokenizer, with its chat template and the template's options."""

    has_chat_template: bool
    chat_template_kwargs: dict[str, Any]
    stop_ids: set[int]
    # The special tokens, except for those that delimit reasoning.
    control_ids: set[int]

    def encode_text(self, text: str) -> list[int]:
        """Add the special tokens that the model expects around a plain text."""

    def encode_messages(self, messages: list[Message]) -> list[int]: ...

    def render_messages(self, messages: list[Message]) -> str: ...

    def decode_text(self, token_ids: Sequence[int], skips_special_tokens: bool = False) -> str: ...


class TextPolicy:
    """The methods of a policy that need no weights."""

    sampling_options = ("top_p", "stop")

    def __init__(
        self,
        tokenizer: ChatTokenizer,
        vocabulary_size: int,
        context_length: int,
        use_chat_template: bool,
    ) -> None:
        self._tokenizer = tokenizer
        self._vocabulary_size = vocabulary_size
        self._context_length = context_length
        self._uses_chat_template = use_chat_template and tokenizer.has_chat_template
        self._encode_cached_prompt = lru_cache(_CACHED_PROMPT_COUNT)(
            partial(_encode_prompt, tokenizer, self._uses_chat_template)
        )

    def encode_prompt(self, prompt: str) -> list[int]:
        """Return the token IDs that precede a generation. A trainer must use the same ones."""
        return list(self._encode_cached_prompt(prompt))

    def encode_request(self, request: GenerationRequest) -> tuple[list[int], int]:
        """Return the prompt's token IDs and the maximum length of its completion."""
        prompt_ids = self.encode_prompt(request.prompt)
        context_length = self._context_length
        if not 0 < len(prompt_ids) < context_length:
            raise ValueError(
                f"the prompt has {len(prompt_ids)} tokens; expected 1 to {context_length - 1}"
            )
        if (token_id := max(prompt_ids)) >= self._vocabulary_size:
            raise ValueError(
                f"the prompt has the token {token_id}, which is outside the model's vocabulary "
                f"of {self._vocabulary_size}"
            )
        return prompt_ids, min(request.sampling.max_tokens, context_length - len(prompt_ids))

    def check_request(self, request: GenerationRequest) -> None:
        try:
            self.encode_request(request)
        except jinja2.TemplateError as error:
            raise ValueError(f"the chat template refuses the prompt: {error}") from error

    def is_stopped(self, request: GenerationRequest, token_ids: list[int]) -> bool:
        """Return whether the last of the generated `token_ids` ends the completion."""
        return token_ids[-1] in self._tokenizer.stop_ids or has_stop_string(
            request.sampling.stop, self._tokenizer.decode_text, token_ids, len(token_ids)
        )

    def find_impossibility(self, request: GenerationRequest, generation: Generation) -> str | None:
        _, max_length = self.encode_request(request)
        if request.is_episode or generation.observations:
            # The rescore checks the turns, since their ends depend on the tool.
            merged = replace(generation, token_ids=generation.merge_observations()[0])
            return find_invalid_value(merged, max_length, self._vocabulary_size)
        stop, tokenizer = request.sampling.stop, self._tokenizer
        is_stopped = partial(has_stop_string, stop, tokenizer.decode_text) if stop else None
        return find_impossibility(
            generation, max_length, self._vocabulary_size, tokenizer.stop_ids, is_stopped
        )

    def decode_tokens(self, generation: Generation) -> str:
        return self._tokenizer.decode_text(generation.token_ids.tolist(), skips_special_tokens=True)

    def decode_final_text(self, generation: Generation) -> str:
        return strip_reasoning(self._decode_with_delimiters(generation))

    def decode_continuation(
        self, prompt: str, generation: Generation, stop: Sequence[str] = ()
    ) -> tuple[str, str]:
        generation, decode_text = self._remove_stop_token(generation), self._tokenizer.decode_text
        indentation = ""
        # SentencePiece drops the first space of a text, which after a line break is indentation.
        if prompt.endswith("\n") and not self._uses_chat_template:
            end_ids = self.encode_prompt(prompt)[-_PROMPT_END_TOKEN_COUNT:]
            first_ids = generation.token_ids[:1].tolist()
            separated = f"{decode_text(end_ids)} {decode_text(first_ids)}"
            indentation = " " * (decode_text(end_ids + first_ids) == separated)
        text = indentation + self._decode_until_stop(generation, stop)
        final_text = strip_reasoning(find_open_delimiter(self._render_prompt_end(prompt)) + text)
        return text if stop else indentation + self.decode_tokens(generation), final_text

    def _render_prompt_end(self, prompt: str) -> str:
        """Return what the chat template writes after the last message, or else that message."""
        messages = decode_conversation(prompt)
        content = get_content(messages[-1])
        is_continued = self._tokenizer.chat_template_kwargs.get("continue_final_message")
        if is_continued or not self._uses_chat_template:
            return content
        # The content could also occur in the template's own text.
        marked = [*messages[:-1], messages[-1] | {"content": content + _END_MARKER}]
        return self._tokenizer.render_messages(marked).rpartition(_END_MARKER)[2]

    def _remove_stop_token(self, generation: Generation) -> Generation:
        """A tokenizer need not mark it as special. One that delimits reasoning stays."""
        last_ids = generation.token_ids[-1:].tolist()
        if self._tokenizer.stop_ids.isdisjoint(last_ids) or is_delimiter_token(
            self._tokenizer.decode_text(last_ids)
        ):
            return generation
        return replace(generation, token_ids=generation.token_ids[:-1])

    def _decode_until_stop(self, generation: Generation, stop: Sequence[str]) -> str:
        """A stop string may contain a control token, so those are removed after the cut."""
        token_ids, decode_text = generation.token_ids.tolist(), self._tokenizer.decode_text
        whole_text = decode_text(token_ids) if stop else ""
        if (text := remove_stop_string(whole_text, stop)) == whole_text:
            return self._decode_with_delimiters(generation)
        for token_id in sorted(self._tokenizer.control_ids.intersection(token_ids)):
            text = text.replace(decode_text([token_id]), "")
        return text

    def _decode_with_delimiters(self, generation: Generation) -> str:
        is_text = ~np.isin(generation.token_ids, list(self._tokenizer.control_ids))
        return self._tokenizer.decode_text(generation.token_ids[is_text].tolist())


def write_files(directory: Path, contents: dict[str, str]) -> None:
    for name, text in contents.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text, encoding="utf-8")


def _encode_prompt(tokenizer: ChatTokenizer, uses_chat_template: bool, prompt: str) -> list[int]:
    messages = decode_conversation(prompt)
    if uses_chat_template:
        return tokenizer.encode_messages(messages)
    if any(message.get("tool_calls") for message in messages):
        raise ValueError("the prompt has tool_calls, which only a chat template can render")
    return tokenizer.encode_text("\n\n".join(map(get_content, messages)))
