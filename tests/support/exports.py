"""Reads exports."""

import json

import pyarrow.parquet


def read_parquet_export(path):
    """Return the rows as a JSONL export has them."""
    rows = pyarrow.parquet.read_table(path).to_pylist()
    return [row | {"reward_components": json.loads(row["reward_components"])} for row in rows]
