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
    layout, nested_types = _load_layouts()[type_name]
    if isinstance(data, dict):
        values = {name: data[name] for name in layout if name in data}
    else:
        values = dict(zip(layout, data, strict=False))
    if len(values) < len(layout):
        for name, field in layout.items():
            if name not in values and "default" in field:
                values[name] = ast.literal_eval(field["default"])
    for name, nested_name, depth in nested_types:
        if name in values:
            values[name] = _create_nested_records(nested_name, depth, values[name])
    return Record(**values)


def _create_nested_records(type_name: str, depth: int, value: Any) -> Any:
    if not isinstance(value, dict | list):
        return value
    if depth == 0:
        return create_record(type_name, value)
    if isinstance(value, list):
        return [_create_nested_records(type_name, depth - 1, item) for item in value]
    return {key: _create_nested_records(type_name, depth - 1, item) for key, item in value.items()}


@functools.cache
def _load_layouts() -> dict[str, tuple[dict[str, Any], list[tuple[str, str, int]]]]:
    """By type name, return the fields, and (name, type name, depth) of those that hold records."""
    layouts = tomllib.loads(resources.files(__package__).joinpath("format_5.toml").read_text())
    return {
        type_name: (
            layout,
            [(k, v["record"], v.get("depth", 0)) for k, v in layout.items() if "record" in v],
        )
        for type_name, layout in layouts.items()
    }
