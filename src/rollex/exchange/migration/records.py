"""Stored records as plain objects with the field names of snapshot format 5."""

import ast
import functools
import tomllib
from importlib import resources
from types import SimpleNamespace
from typing import Any

# Enums are their values, tuples and sets are lists, and a `BatchId` is a list, or a tuple as a key.
Record = SimpleNamespace


def create_record(type_name: str, data: dict[str, Any] | list[Any]) -> Record:
    """`data` is a decoded map or array. Keys that the type lacks are left out."""
    layout = _load_layouts()[type_name]
    stored = data if isinstance(data, dict) else dict(zip(layout, data, strict=False))
    record = Record()
    for name, field in layout.items():
        if name in stored:
            value = stored[name]
        elif "default" in field:
            value = ast.literal_eval(field["default"])
        else:
            continue
        if "record" in field:
            value = _create_nested_records(field["record"], field.get("depth", 0), value)
        setattr(record, name, value)
    return record


def _create_nested_records(type_name: str, depth: int, value: Any) -> Any:
    if not isinstance(value, dict | list):
        return value
    if depth == 0:
        return create_record(type_name, value)
    if isinstance(value, list):
        return [_create_nested_records(type_name, depth - 1, item) for item in value]
    return {key: _create_nested_records(type_name, depth - 1, item) for key, item in value.items()}


@functools.cache
def _load_layouts() -> dict[str, dict[str, dict[str, Any]]]:
    return tomllib.loads(resources.files(__package__).joinpath("format_5.toml").read_text())
