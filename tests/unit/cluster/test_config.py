import contextlib
import re
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.cluster.config.schema import (
    Config,
    load_config,
    parse_assignments,
    parse_config,
    read_overrides,
)
from rollex.cluster.config.writer import update_config_file, write_derived_config
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.protocol.errors import ConfigError

MINIMAL = """\
# The operator's note: Größe 大小.
[ledger]
replica_addresses = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]
store_addresses = ["127.0.0.1:4", "127.0.0.1:5", "127.0.0.1:6"]

[gateway]
urls = ["http://127.0.0.1:7"]

[run]
max_lag = 2
"""
PATH = Path("/etc/example/rollex.toml")


def list_dotted_keys(struct_type, prefix=""):
    for field in msgspec.structs.fields(struct_type):
        yield prefix + field.name
        if isinstance(field.type, type) and issubclass(field.type, msgspec.Struct):
            yield from list_dotted_keys(field.type, f"{prefix}{field.name}.")


@pytest.fixture
def path(tmp_path):
    (tmp_path / "rollex.toml").write_text(MINIMAL, encoding="utf-8")
    return tmp_path / "rollex.toml"


def test_flags_override_the_file_and_the_file_overrides_defaults(path):
    assert load_config(path).run.max_lag == 2
    config = load_config(path.parent, parse_assignments(["run.max_lag=1", "log.level=debug"]))
    assert (config.run.max_lag, config.log.level, config.run.group_size) == (1, "debug", 8)


def test_relative_paths_start_at_the_file(path):
    config = load_config(path, {"credentials_directory": "/keys"})
    assert config.data_directory == path.parent / "data"
    assert config.credentials_directory == Path("/keys")


def test_byte_order_mark_crlf_and_blank_lines_change_nothing(path):
    expected = load_config(path)
    path.write_bytes(MINIMAL.replace("\n", "\r\n\r\n").encode("utf-8-sig"))
    assert load_config(path) == expected
    assert update_config_file(path, {"run.max_lag": 2}) == expected == load_config(path)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"run.max_lagg": 1}, "unknown key run.max_lagg"),
        ({"ledgr.node_index": 1}, "unknown key ledgr"),
        ({"run.max_lag": -1}, "run.max_lag = -1: expected `int` >= 0"),
        ({"run.max_lag": "four"}, "run.max_lag = 'four'"),
        ({"run.max_lag.x": 1}, "max_lag is not a table"),
        ({"run.policy.options": {}}, "missing key run.policy.name"),
        ({"run.sampling.temperature": float("nan")}, "run.sampling.temperature = nan"),
        ({"run.verification.min_audit_rate": 0.049}, "min_audit_rate 0.049 is below 0.05"),
        ({"run.min_batch_samples": 300}, "max_batch_samples 256 is below min_batch_samples 300"),
        ({"ledger.node_index": 3}, "ledger.node_index = 3"),
        ({"ledger.store_addresses": ["a:1"]}, "ledger.store_addresses = ['a:1']"),
        ({"ledger.store_addresses": ["a", "b", "c"]}, "address 'a' is not host:port"),
        (
            {"ledger.store_addresses": ["127.0.0.1:1", "b:1", "c:1"]},
            "'127.0.0.1:1' is listed twice",
        ),
        ({"ledger.store_addresses": ["a:1", "b:1", "c:1"]}, "tls must be true, because host 'a'"),
        ({"listen_host": "0.0.0.0"}, "tls must be true"),
        ({"gateway.urls": ["http://example.org"]}, "off loopback the scheme must be https"),
        ({"gateway.urls": ["example.org"]}, "is not https://HOST"),
        ({"gateway.relays": [{"url": "relay:7490", "egress_mbit_s": 1}]}, "is not https://HOST"),
        ({"gateway.key_file": "key.pem"}, "must be set together"),
        ({"data_directory": 3}, "data_directory = 3"),
        ({"format": 2}, "format = 2"),
    ],
)
def test_invalid_values_are_refused_by_name(overrides, message):
    with pytest.raises(ConfigError, match=re.escape(message)):
        parse_config(MINIMAL, PATH, overrides)


def test_unreadable_files_are_named(path):
    with pytest.raises(ConfigError, match=r"missing\.toml does not exist"):
        load_config(path.with_name("missing.toml"))
    path.write_text("[run\n")
    with pytest.raises(ConfigError, match=r"not valid TOML.*line 1"):
        load_config(path)
    path.write_text(MINIMAL, encoding="utf-16")
    with pytest.raises(ConfigError, match="UTF-8"):
        load_config(path)


def test_an_update_keeps_comments_and_an_invalid_one_changes_nothing(path):
    update_config_file(path, {"run.verification.probation_count": 5})
    text = path.read_text(encoding="utf-8")
    assert "Größe 大小" in text
    assert load_config(path).run.verification.probation_count == 5
    with pytest.raises(ConfigError):
        update_config_file(path, {"run.max_lag": 99})
    assert path.read_text(encoding="utf-8") == text


@pytest.mark.parametrize(
    ("start", "end"),
    [
        ("", "[run]\nmax_lag = 2\n[verifier]\n[run.retention]\npayload_limit_mb = 7\n"),
        ("", '[run]\nenvironment.name = "stack"\nmax_lag = 2\n'),
        ("", '[run]\nenvironment = {name = "stack"}\n'),
        ("run.max_lag = 2\n", ""),
    ],
)
@pytest.mark.parametrize(
    "values",
    [
        {"run.verification.probation_count": 5},
        {"run.environment": {"name": "a", "options": {"sets": [{"size": 1}]}}},
        {"run.environment.name": "a", "run.environment.options.size": 1},
    ],
)
def test_an_update_is_saved_in_every_layout_of_the_tables(tmp_path, start, end, values):
    path = tmp_path / "rollex.toml"
    addresses = {
        "replica_addresses": ["a:1", "b:1", "c:1"],
        "store_addresses": ["a:2", "b:2", "c:2"],
    }
    ledger = "".join(f"{key} = {value}\n" for key, value in addresses.items())
    path.write_text(
        f"{start}format = 1\ntls = true # kept\n{end}[ledger]\n{ledger}[gateway]\nurls = ['https://a']\n"
    )
    expected = load_config(path, values)
    update_config_file(path, values)
    assert load_config(path) == expected
    assert "# kept" in path.read_text()


def test_a_derived_file_means_the_same_in_another_directory(path):
    config = load_config(path, {"learner.steps": 3})
    derived_path = path.parent / "processes" / "learner.toml"
    write_derived_config(derived_path, config, {"learner.steps": None})
    assert load_config(derived_path) == load_config(path)


def test_a_partial_file_replaces_a_plugin_as_a_whole(path, tmp_path):
    update_config_file(path, {"run.policy": {"name": "a", "options": {"size": 1}}})
    partial_path = tmp_path / "partial.toml"
    partial_path.write_text('[run]\ngroup_size = 4\n[run.policy]\nname = "b"\n')
    run = load_config(path, read_overrides(partial_path)).run
    assert (run.policy.name, run.policy.options, run.group_size, run.max_lag) == ("b", {}, 4, 2)


toml_values = st.recursive(
    st.booleans() | st.integers() | st.floats() | st.text(max_size=12),
    lambda values: st.lists(values, max_size=3) | st.dictionaries(st.text(max_size=4), values),
    max_leaves=4,
)


@given(st.dictionaries(st.sampled_from(list(list_dotted_keys(Config))), toml_values, max_size=3))
def test_any_value_gives_a_configuration_or_a_typed_error(overrides):
    with contextlib.suppress(ConfigError):
        assert isinstance(parse_config(MINIMAL, PATH, overrides), Config)


def test_every_key_is_documented():
    text = (Path(__file__).parents[3] / "docs/reference/configuration.md").read_text(
        encoding="utf-8"
    )
    names = {key.rpartition(".")[2] for key in list_dotted_keys(Config)} - {"source"}
    assert [name for name in names if not re.search(rf"`[^`]*\b{name}\b[^`]*`", text)] == []


def test_admin_ports_of_a_gateway_avoid_the_public_ports(tmp_path):
    config = create_local_cluster(tmp_path)
    ports = {config.get_gateway_admin_port(index) for index in range(256)}
    assert len(ports - {config.gateway.port, config.dashboard.port}) == 256
    assert min(ports) == config.admin.gateway_port


@pytest.mark.parametrize(
    "values",
    [{"data_directory": "~no-such-user/x"}, {"gateway.urls": ["https://b\u00fccher.test"]}],
)
def test_unusable_path_or_host_is_refused_before_any_write(tmp_path, values):
    with pytest.raises(ConfigError, match=r"no such home|ASCII form"):
        create_local_cluster(tmp_path, values)
    assert not list(tmp_path.iterdir())
