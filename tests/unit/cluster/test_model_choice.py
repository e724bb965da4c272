import pytest

from rollex.cluster.model_choice import choose_policy
from rollex.protocol.errors import ConfigError
from tests.support.int8_models import write_model


def test_model_selects_int8_and_keeps_other_options(tmp_path, monkeypatch):
    model = write_model(tmp_path / "model")
    monkeypatch.chdir(tmp_path)
    overrides = {"run.max_lag": 2, "run.policy.options.use_chat_template": False}
    assert choose_policy(overrides, None) == overrides
    assert choose_policy(overrides, "model") == {
        "run.max_lag": 2,
        "run.policy": {"name": "int8", "options": {"use_chat_template": False, "model": model}},
    }


def test_uncovered_model_needs_the_huggingface_policy(tmp_path):
    model = write_model(tmp_path, model_type="gemma2")
    configured = {"run.policy": {"name": "int8", "options": {"model": model}}}
    for arguments in (({}, model), (configured, None)):
        with pytest.raises(ConfigError, match="use the policy 'huggingface'"):
            choose_policy(*arguments)
    chosen = choose_policy({"run.policy.name": "huggingface"}, model)
    assert chosen == {"run.policy": {"name": "huggingface", "options": {"model": model}}}


def test_model_that_only_the_learner_has_is_accepted(tmp_path, caplog):
    assert choose_policy({}, str(tmp_path))["run.policy"]["name"] == "int8"
    assert "the learner will check" in caplog.text


def test_model_of_the_hub_is_checked_despite_a_timeout_that_would_overflow(tmp_path, monkeypatch):
    hub, model = pytest.importorskip("huggingface_hub"), write_model(tmp_path, model_type="gemma2")

    def download_file(_model, name, **_options):
        if 1000 * hub.constants.HF_HUB_ETAG_TIMEOUT >= 2**31:
            raise OverflowError("timeout is too large")
        return f"{model}/{name}"

    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_ETAG_TIMEOUT", 1_500_000_000)
    monkeypatch.setattr(hub, "hf_hub_download", download_file)
    with pytest.raises(ConfigError, match="use the policy 'huggingface'"):
        choose_policy({}, "example/model")
