"""Gives a host that becomes a learner the settings of the existing learner hosts.

A learner stores its `[run]` table in the ledger, so any other values would change the run.
"""

import logging
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from rollex.cluster.config.schema import load_config, read_config_text, read_overrides
from rollex.cluster.files import has_entry
from rollex.cluster.unconfirmed_settings import compute_settings_digest
from rollex.protocol.errors import ConfigError

_TABLE_NAMES = ("run", "learner")

_logger = logging.getLogger(__name__)


def select_learner_tables(
    operator_path: Path, learner_paths: Sequence[Path], host_path: Path
) -> dict[str, Any]:
    """Return the tables to replace in `host_path`, which defaults to a copy of `operator_path`."""
    if not learner_paths:
        return {}
    source_path, *other_paths = learner_paths
    expected = _read_learner_keys(source_path)
    for path in other_paths:
        if keys := _list_different_keys(expected, _read_learner_keys(path)):
            raise ConfigError(
                f"a new learner host copies the settings of the others, but {source_path} and "
                f"{path} differ in {', '.join(keys)}; give both the values that are in use"
            )
    initial_path = host_path if has_entry(host_path) else operator_path
    actual = _read_learner_keys(initial_path)
    if not (keys := _list_different_keys(expected, actual)):
        return {}
    if actual == _read_learner_keys(operator_path):
        _logger.warning("%s takes %s from %s", host_path, ", ".join(keys), source_path)
        tables = tomllib.loads(read_config_text(source_path))
        return {name: tables.get(name, {}) for name in map(_get_table_name, keys)}
    if conflicting_keys := [key for key in keys if key in expected]:
        raise ConfigError(
            f"{host_path} differs from the learner's {source_path} in "
            f"{', '.join(conflicting_keys)}; give both the values that the run should have"
        )
    _logger.warning("%s sets %s, which %s does not", host_path, ", ".join(keys), source_path)
    return {}


def mark_unconfirmed_settings(
    operator_path: Path, learner_paths: Sequence[Path], host_path: Path
) -> dict[str, str]:
    """Return the key that stops a new learner host from reverting a deleted one's settings."""
    if learner_paths:
        digest = load_config(learner_paths[0]).unconfirmed_run_digest
    else:
        _logger.warning(
            "%s has no other learner's [run] and [learner] to copy; repeat any edits of them",
            host_path,
        )
        initial_path = host_path if has_entry(host_path) else operator_path
        digest = compute_settings_digest(load_config(initial_path).run)
    return {} if digest is None else {"unconfirmed_run_digest": digest}


def _read_learner_keys(path: Path) -> dict[str, Any]:
    values = read_overrides(path)
    return {key: value for key, value in values.items() if _get_table_name(key) in _TABLE_NAMES}


def _get_table_name(dotted_key: str) -> str:
    return dotted_key.partition(".")[0]


def _list_different_keys(first: Mapping[str, Any], second: Mapping[str, Any]) -> list[str]:
    return sorted(key for key in {*first, *second} if first.get(key) != second.get(key))
