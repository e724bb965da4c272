import pytest

from rollex.environments import load_environment
from rollex.plugins import PluginError
from rollex.policies import load_policy
from rollex.policies.transformer import TransformerPolicy
from rollex.protocol.run import PluginSpec


def test_an_entry_point_is_constructed_with_its_options():
    assert isinstance(load_policy(PluginSpec("transformer")), TransformerPolicy)
    assert len(load_environment(PluginSpec("stack", {"problem_count": 5})).load_problems()) == 5


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (PluginSpec("arithmetik"), "'arithmetik' .* is not installed; installed: arithmetic, "),
        (PluginSpec("stack", {"count": 1}), "no option count; .* held_out_count, problem_count"),
        (PluginSpec("stack", {"problem_count": 0}), "problem_count is 0"),
        (PluginSpec("stack", {"problem_count": "many"}), "'problem_count': 'many'"),
    ],
)
def test_an_invalid_spec_is_refused_by_name(spec, message):
    with pytest.raises(PluginError, match=message):
        load_environment(spec)
