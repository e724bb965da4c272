"""Keeps a learner host that had no predecessor to copy `[run]` from changing the run with it."""

import contextlib
from typing import Any

import msgspec

from rollex.cluster.clients import create_ledger_client
from rollex.cluster.config.schema import Config
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import ConfigError
from rollex.protocol.queries import GetRun
from rollex.protocol.roles import Role
from rollex.protocol.settings import FIXED_SETTINGS, RunSettings

# Releases before 0.8.0 also hashed the defaults, so their digests no longer show an edit.
_DIGEST_PREFIX = "2-"


def compute_settings_digest(settings: RunSettings) -> str:
    """It omits the defaults, which a release may change or add to."""
    values = _omit_defaults(msgspec.to_builtins(settings), msgspec.to_builtins(RunSettings()))
    return (
        _DIGEST_PREFIX + compute_digest(msgspec.msgpack.encode(values, order="sorted")).hex()[:16]
    )


async def check_settings_are_confirmed(config: Config, settings: RunSettings) -> None:
    """Refuse to change the run to `settings` while `config.run` may be as `host add` wrote it."""
    if (digest := config.unconfirmed_run_digest) is None or (
        digest.startswith(_DIGEST_PREFIX) and digest != compute_settings_digest(config.run)
    ):
        return
    # A separate client, since a client belongs to the first run that it sees.
    async with contextlib.AsyncExitStack() as stack:
        ledger = create_ledger_client(config.select_cell(0), Role.LEARNER)
        stack.push_async_callback(ledger.close)
        view = await ledger.query(GetRun())
    if view is not None and (changes := _list_changes(view.settings, settings, "run")):
        raise ConfigError(
            "`rollex host add` found no learner's [run] to copy, and this rollex.toml would change "
            f"{'; '.join(changes)}. Set the run's values, or delete unconfirmed_run_digest to "
            "accept the change"
        )


def _omit_defaults(values: Any, defaults: Any) -> Any:
    if not (isinstance(values, dict) and isinstance(defaults, dict)):
        return values
    return {
        key: _omit_defaults(value, defaults.get(key))
        for key, value in values.items()
        if key not in defaults or value != defaults[key]
    }


def _list_changes(stored: object, given: object, key: str) -> list[str]:
    # The ledger refuses a change of the fixed settings.
    if stored == given or key.removeprefix("run.") in FIXED_SETTINGS:
        return []
    if not isinstance(stored, msgspec.Struct) or type(stored) is not type(given):
        return [f"{key} from {stored} to {given}"]
    return [
        change
        for name in stored.__struct_fields__
        for change in _list_changes(getattr(stored, name), getattr(given, name), f"{key}.{name}")
    ]
