"""A model's architecture and tokenizer, read as data.

The operator names the repository and a volunteer's machine reads it, so nothing in it may select
code: only built-in architectures load, and keys that name kernels or classes are dropped.
"""

import contextlib
import copy
import json
import re
import sys
import unicodedata
from collections.abc import Sequence
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

import torch
import transformers
from blake3 import blake3
from huggingface_hub import HfApi, scan_cache_dir, snapshot_download
from huggingface_hub.errors import (
    CacheNotFound,
    HfHubHTTPError,
    HFValidationError,
    OfflineModeIsEnabled,
)
from huggingface_hub.utils import disable_progress_bars

from rollex.policies.hub import limit_etag_timeout
from rollex.policies.huggingface.tokenizer import (
    EXTRA_FILE_PATTERNS,
    load_auto_tokenizer,
    load_plain_tokenizer,
)
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.prompts import Message
from rollex.protocol.reasoning import is_delimiter_token

# Every release of Python escapes a character for private use.
_UNPRINTABLE = "\U000f0000"
_FILE_NAMES = (
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "chat_template.jinja",
)
# Stored names become paths when the tokenizer is loaded.
_STORED_NAME = re.compile(
    "|".join(
        re.escape(pattern).replace(r"\*", r"[^/\\:]*")
        for pattern in (*_FILE_NAMES, *EXTRA_FILE_PATTERNS)
    )
)
_CODE_SELECTING_KEYS = ("auto_map", "custom_pipelines", "quantization_config")
_PERMANENT_STATUSES = (
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.NOT_FOUND,
    HTTPStatus.GONE,
)
# How long the Hub may take to answer, with cached files to use instead, and without.
_HUB_TIMEOUT_WITH_CACHE_S = 10.0
_HUB_TIMEOUT_S = 60.0
_FLOAT_TAG = "__float__"
# An architecture without position embeddings may have neither key, and then has no limit.
_CONTEXT_LENGTH_KEYS = ("max_position_embeddings", "max_seq_len")
# Some chat templates insert today's date, which would make machines disagree on the prompt.
# Jinja drops the final line break, and then strips an indented first tag as it does without this.
_FIXED_DATE_MACRO = "{% macro strftime_now(pattern) %}1 January 2025{% endmacro %}\n"
# Without `use_auto_tokenizer`, that indentation is part of the prompts.
_PLAIN_FIXED_DATE_MACRO = _FIXED_DATE_MACRO.replace(" %}\n", " +%}")


class ModelFiles:
    """`model` is a directory or the ID of a repository on the Hugging Face Hub.

    With `contents`, the text of each file by name, neither is read.
    """

    def __init__(
        self,
        model: str,
        revision: str | None,
        use_auto_tokenizer: bool = True,
        chat_template_kwargs: dict[str, Any] | None = None,
        contents: dict[str, str] | None = None,
    ) -> None:
        self.chat_template_kwargs = chat_template_kwargs or {}
        self._date_macro = _FIXED_DATE_MACRO if use_auto_tokenizer else _PLAIN_FIXED_DATE_MACRO
        # Set if the files come from the cache because the Hub is unavailable.
        self.outage: UnavailableError | None = None
        try:
            if contents is None:
                directory = Path(model)
                if not directory.is_dir():
                    directory, self.outage = _download_files(model, revision)
                contents = _read_files(directory, (*_FILE_NAMES, *EXTRA_FILE_PATTERNS))
            if unknown_names := [name for name in contents if not _STORED_NAME.fullmatch(name)]:
                raise ValueError(f"{unknown_names[0]!r} is not the name of a model's file")
            plain_contents = {name: contents[name] for name in _FILE_NAMES if name in contents}
            config = _parse_json(contents["config.json"])
            config_stop_ids = _list_stop_ids(config) | _list_stop_ids(
                config.get("text_config") or {}
            )
            self.config = transformers.AutoConfig.for_model(**config)
            # A multimodal model nests the settings of its language model.
            self.text_config = self.config.get_text_config(decoder=True)
            # `AutoTokenizer` has corrections for some repositories, which it knows by name.
            self.config.name_or_path = model
            self.tokenizer = (
                load_auto_tokenizer(contents, self.config)
                if use_auto_tokenizer
                else load_plain_tokenizer(contents)
            )
            generation_config = _parse_json(contents.get("generation_config.json", "{}"))
        except KeyError as error:
            raise self.outage or RollexError(f"model {model!r} has no {error}") from error
        except (OSError, ValueError) as error:
            raise self.outage or RollexError(f"cannot load model {model!r}: {error}") from error
        self.contents = contents
        used_contents = contents if use_auto_tokenizer else plain_contents
        self.digest = blake3(json.dumps(used_contents).encode()).digest()
        self.has_chat_template = bool(
            self.tokenizer.chat_template or self.chat_template_kwargs.get("chat_template")
        )
        stop_ids = _list_stop_ids(generation_config) | {self.tokenizer.eos_token_id} - {None}
        self.stop_ids: set[int] = stop_ids | config_stop_ids
        self.config_only_stop_ids = config_stop_ids - stop_ids
        # The special tokens, except for those that delimit reasoning.
        self.control_ids = {
            token_id
            for token_id, token in self.tokenizer.added_tokens_decoder.items()
            if token.special and not is_delimiter_token(token.content)
        }

    @property
    def context_length(self) -> int:
        """Beyond its original length, LongRoPE switches frequencies for a whole batch or pass.

        Generation and verification would then disagree, and an honest worker would be banned.
        """
        parameters = getattr(self.text_config, "rope_parameters", None) or {}
        # A model has one table of parameters, or one for each type of layer.
        limits = [
            table["original_max_position_embeddings"]
            for table in (parameters, *parameters.values())
            if isinstance(table, dict) and table.get("rope_type") == "longrope"
        ]
        lengths = (getattr(self.text_config, key, None) for key in _CONTEXT_LENGTH_KEYS)
        return int(min([next(filter(None, lengths), sys.maxsize), *limits]))

    def limit_sliding_window(self, max_length: int) -> "ModelFiles":
        """Return a copy with a shorter window, if a sequence can exceed the model's own."""
        files = copy.copy(self)
        files.config = copy.deepcopy(self.config)
        files.text_config = files.config.get_text_config(decoder=True)
        if max_length < (getattr(self.text_config, "sliding_window", 0) or 0) < self.context_length:
            files.text_config.sliding_window = max_length
        return files

    def create_model(self) -> Any:
        """Return the network in float32, with random weights."""
        return transformers.AutoModelForCausalLM.from_config(
            self.config, dtype=torch.float32, trust_remote_code=False
        ).eval()

    def encode_text(self, text: str) -> list[int]:
        return list(self.tokenizer.encode(text))

    def encode_messages(self, messages: list[Message]) -> list[int]:
        """As with `int8`, a printed list or dictionary shows recent characters unescaped."""
        if characters := self.list_printed_characters(messages):
            text = portable_text = self.render_messages(messages)
            for character in characters:
                portable_text = portable_text.replace(ascii(character)[1:-1], character)
            if portable_text != text:
                return list(self.tokenizer.encode(portable_text, add_special_tokens=False))
        return list(self._apply_chat_template(messages, tokenize=True))

    def list_printed_characters(self, messages: list[Message]) -> list[str]:
        """Return the characters that Unicode 3.2 lacks, if the template passes one to `repr`.

        That escapes whatever the Unicode tables of this release of Python lack.
        """
        encoded = json.dumps(messages, ensure_ascii=False, default=str)
        characters = [
            each for each in sorted(set(encoded)) if unicodedata.ucd_3_2_0.category(each) == "Cn"
        ]
        if not characters:
            return []
        probe = json.loads(encoded.translate(dict.fromkeys(map(ord, characters), _UNPRINTABLE)))
        return characters if ascii(_UNPRINTABLE)[1:-1] in self.render_messages(probe) else []

    def render_messages(self, messages: list[Message]) -> str:
        text = self._apply_chat_template(messages, tokenize=False, sanitize_control_tokens=False)
        return str(text)

    def decode_text(self, token_ids: Sequence[int], skips_special_tokens: bool = False) -> str:
        return str(self.tokenizer.decode(token_ids, skip_special_tokens=skips_special_tokens))

    def build_template_options(self) -> dict[str, Any]:
        """Return the arguments of `apply_chat_template`, with the text of the chosen template."""
        options = self.chat_template_kwargs
        template = self.tokenizer.get_chat_template(
            options.get("chat_template"), options.get("tools")
        )
        defaults = {"add_generation_prompt": not options.get("continue_final_message")}
        return defaults | options | {"chat_template": self._date_macro + template}

    def _apply_chat_template(self, messages: list[Message], **overrides: bool) -> Any:
        options = self.build_template_options() | {"return_dict": False} | overrides
        return self.tokenizer.apply_chat_template(messages, **options)


def read_cached_revisions(model: str) -> list[dict[str, str]]:
    """Return the files of each commit of `model` in this machine's cache of the Hub."""
    try:
        repositories = scan_cache_dir().repos
    except CacheNotFound:
        return []
    return [
        _read_files(revision.snapshot_path, (*_FILE_NAMES, *EXTRA_FILE_PATTERNS))
        for repository in repositories
        if repository.repo_id == model
        for revision in repository.revisions
    ]


def _read_files(directory: Path, patterns: tuple[str, ...]) -> dict[str, str]:
    return {
        path.relative_to(directory).as_posix(): path.read_text(encoding="utf-8")
        for pattern in patterns
        for path in sorted(directory.glob(pattern), key=str)
        if path.exists()
    }


def _download_files(model: str, revision: str | None) -> tuple[Path, UnavailableError | None]:
    """Return the snapshot's directory, and the outage if that is why it comes from the cache.

    Raise `UnavailableError` if a retry may succeed.
    """
    limit_etag_timeout()
    message = f"cannot load model {model!r} from the Hub"
    patterns = [*_FILE_NAMES, *EXTRA_FILE_PATTERNS]
    download = partial(snapshot_download, model, revision=revision, allow_patterns=patterns)
    cached_path = None
    with contextlib.suppress(OSError):
        cached_path = download(local_files_only=True)
    try:
        timeout_s = _HUB_TIMEOUT_WITH_CACHE_S if cached_path else _HUB_TIMEOUT_S
        if (outage := _find_hub_outage(model, revision, timeout_s)) is None:
            with disable_progress_bars():
                return Path(download()), None
        if cached_path is None:
            raise outage
        return Path(cached_path), UnavailableError(f"{message}: {outage}")
    # The client also raises its HTTP library's errors, whose base class differs between releases.
    except Exception as error:
        if _is_permanent_error(error):
            raise
        raise UnavailableError(f"{message}: {error}") from error


def _find_hub_outage(model: str, revision: str | None, timeout_s: float) -> Exception | None:
    """Make the first request of `snapshot_download`, which gives it no timeout."""
    try:
        HfApi().model_info(model, revision=revision, timeout=timeout_s)
    except Exception as error:
        # `snapshot_download` decides whether the cache may replace a refused request.
        return None if _is_permanent_error(error) else error
    return None


def _is_permanent_error(error: BaseException) -> bool:
    if isinstance(error, HfHubHTTPError):
        return error.response.status_code in _PERMANENT_STATUSES
    if isinstance(error, HFValidationError | OfflineModeIsEnabled | PermissionError):
        return True
    return error.__cause__ is not None and _is_permanent_error(error.__cause__)


def _parse_json(text: str) -> Any:
    def drop_code_selecting_keys(table: dict[str, Any]) -> dict[str, Any] | float:
        # That is how `transformers` writes infinity and NaN.
        if list(table) == [_FLOAT_TAG]:
            return float(str(table[_FLOAT_TAG]))
        return {
            key: value
            for key, value in table.items()
            if not (key.startswith("_") or "implementation" in key or key in _CODE_SELECTING_KEYS)
        }

    return json.loads(text, object_hook=drop_code_selecting_keys)


def _list_stop_ids(config: dict[str, Any]) -> set[int]:
    value = config.get("eos_token_id")
    return {value} if isinstance(value, int) else set(value or ())
