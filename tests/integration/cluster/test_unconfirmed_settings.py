"""A learner whose host was added after the directory of its predecessor was deleted."""

import msgspec
import pytest

from rollex import connect_learner
from rollex.cluster import unconfirmed_settings
from rollex.cluster.config.writer import update_config_file, write_config_file
from rollex.cluster.provisioning.learner_settings import mark_unconfirmed_settings
from rollex.protocol.errors import ConfigError
from rollex.protocol.queries import GetRun
from rollex.protocol.settings import RunSettings
from tests.support.cluster import build_trainer_state, run_rollex


async def test_new_learner_host_changes_the_run_only_after_an_edit(cluster):
    async def start_learner(path, overrides=None):
        async with connect_learner(path, overrides) as client:
            await client.open_session(lambda: build_trainer_state(0))
        return (await cluster.ledger.query(GetRun())).settings.retention.payload_age_hours

    key, path = "run.retention.payload_age_hours", cluster.directory / "new-host.toml"
    values = mark_unconfirmed_settings(cluster.config_path, [], path)
    write_config_file(path, cluster.config_path.read_text(), values)
    default_hours = await start_learner(path)
    assert await start_learner(cluster.config_path, {key: 900}) == 900

    for overrides in (None, {"run.max_lag": 1}):
        with pytest.raises(ConfigError, match=f"{key} from 900"):
            await start_learner(path, overrides)
    assert key in (await run_rollex("learner", "--config", path, exit_code=2)).stderr
    assert await start_learner(path, {key: 900}) == 900
    update_config_file(path, {key: default_hours + 1})
    assert await start_learner(path) == default_hours + 1

    # That of an earlier release cannot show whether the file has been edited.
    update_config_file(path, {key: default_hours + 2, "unconfirmed_run_digest": "0123456789abcdef"})
    with pytest.raises(ConfigError, match="delete unconfirmed_run_digest"):
        await start_learner(path)


def test_a_setting_that_a_release_adds_is_no_edit(monkeypatch):
    expected = unconfirmed_settings.compute_settings_digest(RunSettings(max_lag=1))
    later_type = msgspec.defstruct("Later", [("added", int, 1)], bases=(RunSettings,))
    monkeypatch.setattr(unconfirmed_settings, "RunSettings", later_type)
    assert unconfirmed_settings.compute_settings_digest(later_type(max_lag=1)) == expected
