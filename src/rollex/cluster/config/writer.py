"""Write configuration files: new ones, and edits that keep the operator's comments."""

import contextlib
import os
import tomllib
from collections.abc import Mapping
from functools import reduce
from pathlib import Path
from typing import Any

import msgspec
import tomlkit

from rollex.cluster.config.schema import Config, apply_overrides, parse_config, read_config_text
from rollex.protocol.errors import ConfigError
from rollex.storage.atomic_files import write_atomically

_TEMPLATE = """\
# rollex configuration. docs/reference/configuration.md lists every key and its default.
format = 1
data_directory = "data"
credentials_directory = "credentials"
listen_host = "127.0.0.1"
tls = false

[ledger]

[gateway]

[run]
# The learner stores this table in the ledger, so only the learner's copy has an effect.
"""
# Unlike `==`, it takes NaN for equal to itself.
_sorted_encoder = msgspec.msgpack.Encoder(order="sorted")


def parse_new_config(path: Path, values: Mapping[str, Any]) -> Config:
    """Return what `create_config_file` would, and write nothing."""
    return parse_config(_TEMPLATE, path.absolute(), values)


def create_config_file(path: Path, values: Mapping[str, Any]) -> Config:
    """Write a new file with `values`, which are keyed by dotted names."""
    return write_config_file(path, _TEMPLATE, values)


def update_config_file(path: Path, values: Mapping[str, Any]) -> Config:
    """Set `values` in an existing file. If the result is invalid, the file stays as it is."""
    return write_config_file(path, read_config_text(path), values)


def write_derived_config(path: Path, config: Config, values: Mapping[str, Any]) -> Config:
    """Write all of `config`, with absolute paths and with `values` changed, to `path`."""
    tables = msgspec.to_builtins(config, enc_hook=os.fspath)
    apply_overrides(tables, msgspec.to_builtins(dict(values), enc_hook=os.fspath))
    return write_config_file(path, tomlkit.dumps(_drop_unset_keys(tables)), {})


def write_config_file(path: Path, text: str, values: Mapping[str, Any]) -> Config:
    """Validate the TOML `text` with `values` set in it, then write it atomically."""
    config = parse_config(text, path.absolute(), values)
    for dotted_key, value in msgspec.to_builtins(dict(values), enc_hook=os.fspath).items():
        text = _set_key(text, path, dotted_key, value)
    path.parent.mkdir(parents=True, exist_ok=True)
    with write_atomically(path) as temporary_path:
        temporary_path.write_text(text, encoding="utf-8")
    return config


def _set_key(text: str, path: Path, dotted_key: str, value: Any) -> str:
    """Return `text` with one key set, after checking that it parses to exactly that.

    Beside dotted keys, tomlkit writes a new table's header in a position that changes other keys.
    An inline table has no header.
    """
    expected = tomllib.loads(text)
    apply_overrides(expected, {dotted_key: value})
    for is_inline in (False, True):
        document = tomlkit.parse(text)
        table: Any = document
        name, *missing_names = dotted_key.split(".")
        while missing_names and name in table:
            table, name = table[name], missing_names.pop(0)
        # tomlkit loses a write into a new table whose parent is spread over the file.
        nested = reduce(lambda inner, key: {key: inner}, reversed(missing_names), value)
        table[name] = _convert_to_inline(nested) if is_inline else nested
        result = tomlkit.dumps(document)
        with contextlib.suppress(tomllib.TOMLDecodeError):
            if _sorted_encoder.encode(tomllib.loads(result)) == _sorted_encoder.encode(expected):
                return result
    raise ConfigError(f"cannot save {dotted_key} in {path}; set it there by hand")


def _convert_to_inline(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_convert_to_inline, value))
    if not isinstance(value, dict):
        return value
    table = tomlkit.inline_table()
    table.update({key: _convert_to_inline(each) for key, each in value.items()})
    return table


def _drop_unset_keys(table: dict[str, Any]) -> dict[str, Any]:
    """TOML has no null: an absent key stands for None."""
    return {
        key: _drop_unset_keys(value) if isinstance(value, dict) else value
        for key, value in table.items()
        if value is not None
    }
