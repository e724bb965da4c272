"""Selects the `int8` policy for a model, and refuses an uncovered one before any start."""

import json
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from rollex.cluster.config.schema import apply_overrides
from rollex.policies.hub import limit_etag_timeout
from rollex.protocol.errors import ConfigError

_DEFAULT_POLICY_NAME = "int8"
_HUB_TIMEOUT_S = 10

_logger = logging.getLogger(__name__)


def choose_policy(overrides: Mapping[str, Any], model: str | None) -> dict[str, Any]:
    """Return `overrides` with `model`, a directory or a Hub ID, as the model of `run.policy`."""
    tables: dict[str, Any] = {}
    apply_overrides(tables, json.loads(json.dumps(dict(overrides), default=str)))
    policy = _get_table(_get_table(tables, "run"), "policy")
    name, options = policy.get("name"), _get_table(policy, "options")
    result = dict(overrides)
    if model is not None:
        # The learner may start in another directory.
        model = str(Path(model).absolute()) if Path(model).is_dir() else model
        name, options = name or _DEFAULT_POLICY_NAME, options | {"model": model}
        result = {key: value for key, value in result.items() if not key.startswith("run.policy")}
        result["run.policy"] = policy | {"name": name, "options": options}
    if name == _DEFAULT_POLICY_NAME and isinstance(options.get("model"), str):
        _check_coverage(options["model"], options.get("revision"))
    return result


def _get_table(table: dict[str, Any], key: str) -> dict[str, Any]:
    """Parsing the configuration reports a value of another type."""
    return value if isinstance(value := table.get(key), dict) else {}


def _check_coverage(model: str, revision: str | None) -> None:
    """Only the learner's machine needs the model, so one that is not found here is not refused."""
    from rollex.policies.int8.architecture import parse_architecture

    try:
        path = Path(model) / "config.json"
        if not path.parent.is_dir():
            from huggingface_hub import hf_hub_download

            limit_etag_timeout()
            path = Path(
                hf_hub_download(model, path.name, revision=revision, etag_timeout=_HUB_TIMEOUT_S)
            )
        text = path.read_text(encoding="utf-8")
    # The Hub's client also raises its HTTP library's errors.
    except Exception as error:
        _logger.warning("the learner will check the model %r, which is not here: %s", model, error)
        return
    try:
        config = dict(json.loads(text))
    except (TypeError, ValueError) as error:
        raise ConfigError(f"{path} is not a model's configuration: {error}") from error
    parse_architecture(config)
