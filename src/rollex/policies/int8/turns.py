"""The text side of an `EpisodePolicy`. Token IDs are only appended, and never encoded again."""

import jinja2

from rollex.policies.int8.tokenizer import StoredTokenizer
from rollex.policies.interface import GenerationRequest
from rollex.policies.text import TextPolicy
from rollex.policies.tolerant import has_stop_string
from rollex.protocol.prompts import decode_conversation

# Stand for the model's message and the tool's, so that neither text can affect the delimiters.
_TURN_TAG, _OBSERVATION_TAG = "ROLLEX_TURN", "ROLLEX_OBSERVATION"


class EpisodeTextPolicy(TextPolicy):
    _tokenizer: StoredTokenizer

    def compute_max_length(self, request: GenerationRequest) -> int:
        return self.encode_request(request)[1]

    def find_turn_end(self, request: GenerationRequest, token_ids: list[int]) -> int | None:
        stop, tokenizer = request.sampling.stop, self._tokenizer
        for length, token_id in enumerate(token_ids, start=1):
            if token_id in tokenizer.stop_ids or has_stop_string(
                stop, tokenizer.decode_text, token_ids, length
            ):
                return length
        return None

    def decode_turn(self, token_ids: list[int]) -> str:
        """Special tokens stay, since some models delimit a call with them."""
        has_stop_token = token_ids[-1] in self._tokenizer.stop_ids
        return self._tokenizer.decode_text(token_ids[:-1] if has_stop_token else token_ids)

    def encode_observation(
        self, prompt: str, turn_ids: list[int], text: str, role: str
    ) -> list[int]:
        tokenizer = self._tokenizer
        text_ids = tokenizer.encode_untrusted_text(text)
        if not role:
            return text_ids
        prefix_ids, suffix_ids = map(tokenizer.encode_markup, self._render_delimiters(prompt, role))
        if turn_ids[-1] in tokenizer.stop_ids:
            # The model has closed its message itself.
            stop_indexes = (i for i, each in enumerate(prefix_ids) if each in tokenizer.stop_ids)
            del prefix_ids[: next(stop_indexes, -1) + 1]
        return prefix_ids + text_ids + suffix_ids

    def _render_delimiters(self, prompt: str, role: str) -> tuple[str, str]:
        """Return what the template writes before and after a message that follows the model's."""
        is_continued = self._tokenizer.chat_template_kwargs.get("continue_final_message")
        if is_continued or not self._uses_chat_template:
            raise ValueError(
                f"the role {role!r} needs a chat template, without continue_final_message"
            )
        messages = [
            *decode_conversation(prompt),
            {"role": "assistant", "content": _TURN_TAG},
            {"role": role, "content": _OBSERVATION_TAG},
        ]
        try:
            text = self._tokenizer.render_messages(messages)
        except jinja2.TemplateError as error:
            raise ValueError(f"the chat template refuses the role {role!r}: {error}") from error
        _, turn_tag, rest = text.rpartition(_TURN_TAG)
        prefix, observation_tag, suffix = rest.partition(_OBSERVATION_TAG)
        if not (turn_tag and observation_tag):
            raise ValueError(f"the chat template omits a message with the role {role!r}")
        return prefix, suffix
