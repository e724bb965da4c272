"""Builds a tokenizer from the contents of a model's files, none of which may select code."""

import json
import re
import tempfile
from pathlib import Path
from typing import Any

import transformers
from tokenizers import Tokenizer

from rollex.policies.text import write_files

# Only `AutoTokenizer` reads these.
EXTRA_FILE_PATTERNS = (
    "special_tokens_map.json",
    "added_tokens.json",
    "additional_chat_templates/*.jinja",
)
_COPIED_FILE_NAME = re.compile(r"tokenizer\.json|added_tokens\.json|.*\.jinja")
# Whether `fix_mistral_regex` applies depends on these keys of config.json.
_MODEL_CONFIG_KEYS = ("model_type", "transformers_version")
_SETTINGS_FILE_NAMES = ("tokenizer_config.json", "special_tokens_map.json")
# These keys name code, or files outside the ones that the fingerprint covers.
_DROPPED_KEY = re.compile(r"_.*|auto_map|init_inputs|vocab|merges|.*_(file|files|path)")
_TOKENIZER_CLASS_NAME = re.compile(r"\w+(Tokenizer|TokenizerFast|Backend)")
_SPECIAL_TOKEN_NAMES = ("bos_token", "eos_token", "pad_token", "unk_token")


def load_auto_tokenizer(contents: dict[str, str], config: Any) -> Any:
    """Return what `AutoTokenizer` gives for these files and the model's `config`."""
    if "tokenizer.json" not in contents:
        raise KeyError("tokenizer.json")
    files = {name: text for name, text in contents.items() if _COPIED_FILE_NAME.fullmatch(name)}
    model_config = json.loads(contents["config.json"])
    files["config.json"] = json.dumps({key: model_config.get(key) for key in _MODEL_CONFIG_KEYS})
    class_names = [getattr(config, "tokenizer_class", None)]
    for name in filter(contents.__contains__, _SETTINGS_FILE_NAMES):
        settings = json.loads(contents[name])
        class_names.append(settings.get("tokenizer_class"))
        kept = {key: value for key, value in settings.items() if not _DROPPED_KEY.fullmatch(key)}
        files[name] = json.dumps(kept)
    for class_name in filter(None, class_names):
        if not _TOKENIZER_CLASS_NAME.fullmatch(str(class_name)):
            raise ValueError(f"tokenizer_class {class_name!r} is not a tokenizer")
    with tempfile.TemporaryDirectory() as directory:
        write_files(Path(directory), files)
        return transformers.AutoTokenizer.from_pretrained(
            directory, config=config, trust_remote_code=False, local_files_only=True
        )


def load_plain_tokenizer(contents: dict[str, str]) -> Any:
    """Return `tokenizer.json` as it is, with the chat template and four named tokens."""
    settings = json.loads(contents.get("tokenizer_config.json", "{}"))
    special_tokens = {
        name: token["content"] if isinstance(token, dict) else token
        for name in _SPECIAL_TOKEN_NAMES
        if (token := settings.get(name))
    }
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=Tokenizer.from_str(contents["tokenizer.json"]),
        chat_template=contents.get("chat_template.jinja", settings.get("chat_template")),
        **special_tokens,
    )
