"""Prints the fields of the records in a snapshot, for tests/unit/exchange/test_format_6.py.

Run it with the Python of the release to record.
"""

import json

import msgspec.inspect

from rollex.exchange.state import State


def collect_fields(node, fields_by_type):
    """Add the field names of each struct type that `node`, from `msgspec.inspect`, contains."""
    if isinstance(node, msgspec.inspect.StructType):
        name = f"{node.cls.__module__}.{node.cls.__name__}"
        if name in fields_by_type:
            return fields_by_type
        fields_by_type[name] = " ".join(field.encode_name for field in node.fields)
    if isinstance(node, msgspec.Struct | tuple):
        for child in node if isinstance(node, tuple) else msgspec.structs.astuple(node):
            collect_fields(child, fields_by_type)
    return fields_by_type


def describe_layout():
    return collect_fields(msgspec.inspect.type_info(State), {})


if __name__ == "__main__":
    print(json.dumps(describe_layout(), indent=0, sort_keys=True))
