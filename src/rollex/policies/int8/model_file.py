"""The run's policy file: all that the `int8` policy needs apart from the weights."""

import json
from collections.abc import Callable
from typing import Any

import msgspec
import tokenizers
import zstandard
from msgspec import Struct

from rollex.policies.int8.architecture import Architecture, parse_architecture
from rollex.policies.int8.probe import compute_reference_digest
from rollex.policies.int8.tokenizer import StoredTokenizer, TokenizerSpec
from rollex.policies.text import ChatTokenizer
from rollex.protocol.errors import ConfigError
from rollex.protocol.prompts import Message

MODEL_FILE_FORMAT = 1
PROBE_TEXT = " Ünïcode e\u0301, 数学 and  1,234.5 's .\n\n\tdef f(): pass 🙂\r\n"

_MAX_DECOMPRESSED_BYTES = 2**28
# Options of `apply_chat_template` that are not variables of the template.
_TOKENIZATION_OPTIONS = ("chat_template", "tokenize", "return_dict", "sanitize_control_tokens")
# Those that change its result, which `StoredTokenizer` does not implement.
_UNSUPPORTED_OPTIONS = (
    "padding",
    "truncation",
    "max_length",
    "tokenizer_kwargs",
    "return_tensors",
    "return_assistant_tokens_mask",
)
_SAMPLE_CONFIG = {
    "model_type": "qwen2",
    "vocab_size": 256,
    "hidden_size": 256,
    "intermediate_size": 256,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
}


class ModelFile(Struct, frozen=True):
    format: int
    architecture: Architecture
    # What `probe.compute_probe_digest` must give on every backend.
    probe_digest: bytes
    tokenizer: TokenizerSpec
    # The repository's files by name, for `rollex weights export`.
    source_files: dict[str, str]


def encode_model_file(model_file: ModelFile) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(model_file), 9)


def decode_model_file(data: bytes) -> ModelFile:
    try:
        with zstandard.ZstdDecompressor().stream_reader(data) as reader:
            body = reader.read(min(zstandard.frame_content_size(data), _MAX_DECOMPRESSED_BYTES))
        model_file = msgspec.msgpack.decode(body, type=ModelFile)
        if model_file.format != MODEL_FILE_FORMAT:
            raise ValueError(f"its format is {model_file.format}; expected {MODEL_FILE_FORMAT}")
    except (zstandard.ZstdError, msgspec.DecodeError, ValueError) as error:
        raise ConfigError(
            f"this release cannot read the run's model file ({error}); upgrade rollex"
        ) from error
    return model_file


def create_model_file(
    model: str,
    revision: str | None,
    use_chat_template: bool,
    chat_template_kwargs: dict[str, Any] | None,
) -> ModelFile:
    """Read `model` with `transformers`. Raise `ConfigError` if the engine does not cover it."""
    try:
        from rollex.policies.huggingface.model_files import ModelFiles
    except ImportError as error:
        raise ConfigError(
            f"reading the model {model!r} needs the `huggingface` extra of rollex: {error}"
        ) from error
    files = ModelFiles(model, revision, chat_template_kwargs=chat_template_kwargs)
    architecture = parse_architecture(json.loads(files.contents["config.json"]))
    has_template = use_chat_template and files.has_chat_template
    options = files.build_template_options() if has_template else {"chat_template": ""}
    variables = files.tokenizer.special_tokens_map | options
    spec = TokenizerSpec(
        files.tokenizer.backend_tokenizer.to_str(),
        bool(files.tokenizer.split_special_tokens),
        options["chat_template"],
        {key: value for key, value in variables.items() if key not in _TOKENIZATION_OPTIONS},
        sorted(files.stop_ids),
        sorted(files.control_ids),
    )
    stored = StoredTokenizer(spec)
    if difference := _find_difference(stored, files):
        raise ConfigError(
            f"the policy 'int8' does not cover the tokenizer of {model!r}, which gives other "
            f"{difference} without `transformers`; use the policy 'huggingface'"
        )
    spec = msgspec.structs.replace(spec, unicode_tables=stored.unicode_tables)
    digest = compute_reference_digest(architecture)
    return ModelFile(MODEL_FILE_FORMAT, architecture, digest, spec, files.contents)


def check_template_options(model_file: ModelFile) -> None:
    variables = model_file.tokenizer.template_variables
    if names := [name for name in _UNSUPPORTED_OPTIONS if variables.get(name)]:
        raise ConfigError(
            f"the policy 'int8' does not apply {', '.join(names)} of chat_template_kwargs; remove "
            "that, or use the policy 'huggingface'"
        )


def create_sample_file() -> bytes:
    """Return the file of a small model, on which a machine can try its devices."""
    architecture = parse_architecture(_SAMPLE_CONFIG)
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0}, "a"))
    spec = TokenizerSpec(tokenizer.to_str(), False, "", {}, [], [])
    digest = compute_reference_digest(architecture)
    return encode_model_file(ModelFile(MODEL_FILE_FORMAT, architecture, digest, spec, {}))


def _find_difference(stored: ChatTokenizer, original: ChatTokenizer) -> str | None:
    """A trainer uses `original`, so a difference would train on prompts that nobody sampled."""
    text = PROBE_TEXT + original.decode_text(sorted(original.control_ids | original.stop_ids)[:8])
    token_ids = original.encode_text(text)
    user: Message = {"role": "user", "content": text}
    answer: Message = {"role": "assistant", "content": text}
    call = {"type": "function", "function": {"name": "f", "arguments": {"b": "<é>", "a": [1.5]}}}
    conversations: list[list[Message]] = [
        [user],
        [{"role": "system", "content": text}, user, answer],
        [user, answer | {"reasoning": text}, user],
        [user, answer | {"tool_calls": [call]}, {"role": "tool", "content": text, "name": "f"}],
    ]
    probes: dict[str, Callable[[ChatTokenizer], object]] = {
        "token IDs": lambda each: each.encode_text(text),
        "text": lambda each: [each.decode_text(token_ids, skips) for skips in (False, True)],
        "prompts": lambda each: [
            _encode_or_refuse(each, messages)
            for messages in (conversations if stored.has_chat_template else ())
        ],
    }
    return next((name for name, run in probes.items() if run(stored) != run(original)), None)


def _encode_or_refuse(tokenizer: ChatTokenizer, messages: list[Message]) -> list[int] | None:
    try:
        return tokenizer.encode_messages(messages)
    # A template can raise any error for a role or a key that it does not expect.
    except Exception:
        return None
