"""A tokenizer and chat template that need neither `transformers` nor PyTorch.

`model_file.py` fills a `TokenizerSpec` from what `AutoTokenizer` has built, and compares the two.
"""

import json
import re
import unicodedata
from collections.abc import Sequence
from functools import cached_property
from typing import Any, NoReturn

import jinja2
import jinja2.ext
import tokenizers
from blake3 import blake3
from jinja2.sandbox import ImmutableSandboxedEnvironment
from msgspec import Struct

from rollex.protocol.errors import ConfigError
from rollex.protocol.prompts import Message

# Marks where the template's rendering of the final message ends.
_END_TAG = "ROLLEX_END_OF_MESSAGE"
# The keys under which a message may have its reasoning, in order of precedence.
_REASONING_KEYS = ("reasoning_content", "thinking", "reasoning")
# The planes to which every release of Unicode adds characters, without the surrogates.
_PROBED_CODE_POINTS = range(0xD800), range(0xE000, 0x20000)
# What `ascii` writes for a backslash, or for a character by its number.
_ESCAPE_PATTERN = re.compile(r"\\\\|\\(?:x\w{2}|u\w{4}|U\w{8})")
_UNPRINTABLE_CATEGORIES = ("Cc", "Cf", "Co", "Cs", "Zl", "Zp", "Zs")


class UnicodeTables(Struct, frozen=True):
    """How a release of `tokenizers` normalizes and splits characters for one tokenizer."""

    library_version: str
    digest: bytes


class TokenizerSpec(Struct, frozen=True):
    # In the format of tokenizer.json.
    definition: str
    splits_special_tokens: bool
    # Empty if prompts are plain text.
    chat_template: str
    # The template's variables apart from `messages`.
    template_variables: dict[str, Any]
    stop_ids: list[int]
    control_ids: list[int]
    # The learner's. None for a tokenizer that no run uses.
    unicode_tables: UnicodeTables | None = None


class StoredTokenizer:
    """A `ChatTokenizer`."""

    def __init__(self, spec: TokenizerSpec) -> None:
        self._chat_template, self._definition = spec.chat_template, spec.definition
        self.has_chat_template = bool(spec.chat_template)
        self.chat_template_kwargs = spec.template_variables
        self.stop_ids, self.control_ids = set(spec.stop_ids), set(spec.control_ids)
        self._tokenizer = tokenizers.Tokenizer.from_str(spec.definition)
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        self._tokenizer.encode_special_tokens = spec.splits_special_tokens
        self._expected_tables = spec.unicode_tables

    @cached_property
    def unicode_tables(self) -> UnicodeTables:
        """A character that changes class moves a boundary between its neighbors."""
        normalizer, pre_tokenizer = self._tokenizer.normalizer, self._tokenizer.pre_tokenizer
        text = "".join(chr(each) for points in _PROBED_CODE_POINTS for each in points)
        text = normalizer.normalize_str(text) if normalizer else text
        pieces = pre_tokenizer.pre_tokenize_str(text) if pre_tokenizer else text
        return UnicodeTables(tokenizers.__version__, blake3(json.dumps(pieces).encode()).digest())

    def check_unicode_tables(self) -> None:
        """Raise `ConfigError` if this machine could get other tokens than the run's others."""
        if (expected := self._expected_tables) and expected.digest != self.unicode_tables.digest:
            raise ConfigError(
                f"tokenizers {tokenizers.__version__} splits some characters differently from the "
                f"run's release; run `pip install tokenizers=={expected.library_version}`"
            )

    def encode_text(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text).ids)

    def encode_messages(self, messages: list[Message]) -> list[int]:
        return self.encode_markup(self.render_messages(messages))

    def encode_markup(self, text: str) -> list[int]:
        """Encode a template's output, in which the text of a special token is that token."""
        return list(self._tokenizer.encode(text, add_special_tokens=False).ids)

    def encode_untrusted_text(self, text: str) -> list[int]:
        """Yield no added token, such as one that ends a message or delimits reasoning."""
        tokenizer, added_ids = self._plain_tokenizer, self._tokenizer.get_added_tokens_decoder()
        text = text.encode(errors="replace").decode()
        token_ids: list[int] = tokenizer.encode(text, add_special_tokens=False).ids
        if added_ids.keys().isdisjoint(token_ids):
            return token_ids
        # The vocabulary of a Unigram or WordLevel model has the added tokens too.
        return [i for each in text for i in tokenizer.encode(each, add_special_tokens=False).ids]

    def render_messages(self, messages: list[Message]) -> str:
        variables = {"tools": None, "documents": None} | _wrap_strings(self.chat_template_kwargs)
        messages = _wrap_strings(list(map(_add_reasoning_aliases, messages)))
        if not variables.pop("continue_final_message", False):
            return self._template.render(variables, messages=messages)
        if (content := messages[-1].get("content")) is None:
            raise ValueError("continue_final_message is set, but the final message has no content")
        messages[-1] = messages[-1] | {"content": f"{content}{_END_TAG} "}
        text, tag, rest = self._template.render(variables, messages=messages).rpartition(_END_TAG)
        if not tag or content.strip() not in text:
            raise ValueError("continue_final_message is set, but the template omits that message")
        # A template that strips the tag's space would also strip the message.
        return text if rest.startswith(" ") else text.rstrip()

    def decode_text(self, token_ids: Sequence[int], skips_special_tokens: bool = False) -> str:
        return str(self._tokenizer.decode(token_ids, skip_special_tokens=skips_special_tokens))

    @cached_property
    def _plain_tokenizer(self) -> tokenizers.Tokenizer:
        changes: dict[str, Any] = {"added_tokens": [], "truncation": None, "padding": None}
        return tokenizers.Tokenizer.from_str(json.dumps(json.loads(self._definition) | changes))

    @cached_property
    def _template(self) -> jinja2.Template:
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True,
            lstrip_blocks=True,
            extensions=[_GenerationTag, jinja2.ext.loopcontrols],
        )
        environment.filters["tojson"] = _encode_json
        environment.globals["raise_exception"] = _raise_template_error
        return environment.from_string(self._chat_template)


class _GenerationTag(jinja2.ext.Extension):
    """`{% generation %}` marks text for a trainer's loss mask, and renders as its body."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: jinja2.parser.Parser) -> jinja2.nodes.Node:
        next(parser.stream)
        return jinja2.nodes.Scope(parser.parse_statements(("name:endgeneration",), True))


class _PortableString(str):
    """Some templates print a list or a dictionary, whose strings Python escapes by its own release
    of Unicode. This class uses Unicode 3.2, which every release has, and prints later characters.
    """

    def __repr__(self) -> str:
        def restore_printable(match: re.Match[str]) -> str:
            character = chr(int(match[0][2:] or "0", 16))
            category = unicodedata.ucd_3_2_0.category(character)
            return match[0] if category in _UNPRINTABLE_CATEGORIES else character

        return _ESCAPE_PATTERN.sub(restore_printable, ascii(str(self)))


def _wrap_strings(value: Any) -> Any:
    if isinstance(value, dict):
        return {_wrap_strings(key): _wrap_strings(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_wrap_strings, value))
    return _PortableString(value) if isinstance(value, str) else value


def _add_reasoning_aliases(message: Message) -> Message:
    reasoning = next((message[key] for key in _REASONING_KEYS if key in message), None)
    if reasoning is None:
        return message
    return {"thinking": reasoning} | message | {"reasoning_content": reasoning}


def _encode_json(
    value: object,
    ensure_ascii: bool = False,
    indent: int | None = None,
    separators: tuple[str, str] | None = None,
    sort_keys: bool = False,
) -> str:
    """Jinja's own filter escapes HTML."""
    return json.dumps(
        value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, sort_keys=sort_keys
    )


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
