"""A new option must have the type of its parameter."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import pytest

from rollex import plugins
from rollex.environments import check_environment_options, iterate_new_problems
from rollex.plugins import PluginError, check_option_types, load_plugin
from rollex.protocol.run import PluginSpec
from tests.support.problems import write_rows


class Plugin:
    def __init__(
        self,
        is_strict: bool = True,
        is_quoted: "bool | None" = None,
        is_bare=False,
        count: int = 1,
        share: float = 0.5,
        label: str = "",
        note: str | None = None,
        mode: Literal["a", "b"] = "a",
        path: Path = Path(),
        forward: "Missing" = None,  # noqa: F821
        words=(),
        table: Mapping[str, Any] | None = None,
        **others,
    ):
        self.is_strict = is_strict


@pytest.fixture
def user_plugin(monkeypatch):
    monkeypatch.setattr(plugins, "load_entry_point", lambda group, name: Plugin)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("is_strict", text) for text in ("False", "false", "no", "off", "", 2)),
        *(("is_quoted", "no"), ("is_bare", "no"), ("other", "False"), ("note", "None")),
        *(("count", "5"), ("count", 1.5), ("count", True), ("share", "half"), ("label", 5)),
        *(("mode", "c"), ("table", {"enable_thinking": "False"}), ("table", "{a=False}")),
    ],
)
def test_a_mismatch_is_refused_by_name(user_plugin, name, value):
    with pytest.raises(PluginError, match=f"option {name} is .*expected|invalid enum"):
        check_option_types("group", PluginSpec("user", {name: value}))


def test_values_that_the_plugin_can_use_are_accepted(user_plugin):
    options = {"is_strict": 0, "is_quoted": False, "share": 1, "label": "False", "path": "a/b"}
    options |= {"forward": 1, "words": ["True"], "table": {"a": False}, "other": "x", "note": None}
    check_option_types("group", PluginSpec("user", options))


def test_the_stored_options_of_a_run_keep_their_meaning(user_plugin, caplog):
    assert load_plugin("group", PluginSpec("user", {"is_strict": "False"})).is_strict == "False"
    assert "option is_strict is 'False'" in caplog.text


def test_the_options_of_sets_and_tools_are_checked(tmp_path):
    math = {"name": "math", "options": {"path": "a", "use_math_verify": "False"}}
    with pytest.raises(PluginError, match=r"use_math_verify is 'False'.*true or false"):
        check_environment_options(PluginSpec("mix", {"sums": math}))
    path = write_rows(tmp_path / "a.jsonl", [{"question": "3+4?", "answer": 7}])
    tool = {"name": "synthetic", "options": {"call_count": "2"}}
    with pytest.raises(PluginError, match="option call_count is '2'"):
        list(iterate_new_problems(PluginSpec("math", {"path": path, "tool": tool})))
