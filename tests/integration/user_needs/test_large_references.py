"""References beyond the inline total reach verifiers one at a time, and never workers."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from rollex import ConfigError, RefusedError, connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.environments import references
from rollex.environments.references import MAX_INLINE_TOTAL_BYTES, SpooledProblems
from rollex.ledger.client.blobs import BlobClient
from rollex.protocol.payloads import decode_payload
from rollex.protocol.queries import GetRun, GetStatus
from rollex.protocol.run import PluginSpec
from tests.integration.user_needs.test_task_changes import has_both_cells, train_until
from tests.support.cluster import SYNTHETIC_RUN, build_trainer_state, start_worker
from tests.support.plugins import LargeEnvironment, install_plugins
from tests.support.problems import write_rows

INLINE_COUNT = MAX_INLINE_TOTAL_BYTES // 1_000_000


def select_samples(samples, numbers):
    return [sample for sample in samples if int(sample.problem.prompt) in numbers]


async def test_every_sample_is_scored_with_its_own_reference(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    sets = {"a": {"name": "large"}, "b": {"name": "large", "options": {"first_number": 101}}}
    overrides = SYNTHETIC_RUN | {"run.environment": {"name": "mix", "options": sets}}
    cluster = LocalCluster(tmp_path / "run", cell_count=2, overrides=overrides)
    added = {"name": "large", "options": {"first_number": 201}}
    async with cluster, connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        run = (await cluster.ledger.query(GetRun())).run
        assert run.description.problems.size <= MAX_INLINE_TOTAL_BYTES
        assert [each.problem_count for each in run.problem_sets] == [40, 40]
        for account in ("ana", "ben"):
            await start_worker(cluster, "laptop", account)
        await client.add_problem_set("c", **added)
        samples = await train_until(
            client,
            lambda new: all(
                has_both_cells(select_samples(new, range(first + INLINE_COUNT, first + 40)))
                for first in (1, 101, 201)
            ),
        )
        for sample in samples:
            number = int(sample.problem.prompt)
            assert sample.record.reward == number
            assert decode_payload(sample.payload).score == (
                number if number <= INLINE_COUNT else None
            )

        async with connect_learner(cluster.config_path) as resumed:
            await resumed.open_session(None)
            await resumed.add_problem_set("c", **added)
            assert len(resumed.problems) == 120
            for index, name, number in [(0, "a", 1), (79, "b", 140), (119, "c", 240)]:
                expected = [name, LargeEnvironment().create_reference(number)]
                assert await resumed.fetch_reference(index) == expected
            with pytest.raises(RefusedError, match="another problem set 'c'"):
                await resumed.add_problem_set("c", **added, weight=2)
            with pytest.raises(ConfigError, match="would change the prompts or references"):
                await resumed.change_task(set_options={"b": {"reference_bytes": 999_998}})
            await resumed.change_task(set_options={"b": {"scale": 10}, "c": {"scale": 10}})
            await train_until(resumed, lambda new: {1400, 2400} <= {s.record.reward for s in new})
        status = await cluster.ledger.query(GetStatus())
        assert status.ban_count == status.sample_counts["rejected"] == 0


async def test_problems_that_exceed_the_disk_limit_are_refused(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    overrides = SYNTHETIC_RUN | {"run.retention.disk_limit_mb": 30}
    cluster = LocalCluster(tmp_path / "run", overrides=overrides)
    refusal = pytest.raises(RefusedError, match=r"disk_limit_mb is 30, but cell 0 needs at least")
    async with cluster, connect_learner(cluster.config_path) as client:
        with monkeypatch.context() as patch:
            patch.setattr(BlobClient, "put_blobs", lambda *_, **__: pytest.fail("an upload began"))
            patch.setattr(
                client, "settings", replace(client.settings, environment=PluginSpec("large"))
            )
            with refusal:
                await client.open_session(lambda: build_trainer_state(0))
        await client.open_session(lambda: build_trainer_state(0))
        with monkeypatch.context() as patch, refusal:
            patch.setattr(BlobClient, "put_blobs", lambda *_, **__: pytest.fail("an upload began"))
            await client.add_problem_set("large", name="large")
        # The ledger checks again, since other files may grow during the upload.
        with monkeypatch.context() as patch, refusal:
            patch.setattr(SpooledProblems, "count_stored_bytes", lambda _: 1)
            await client.add_problem_set("large", name="large")
        await client.add_problem_set("small", name="large", options={"problem_count": 2})
        await start_worker(cluster, "laptop", "ana")
        await train_until(client, lambda _: client.step >= 2)


async def test_edited_source_is_refused_and_a_deleted_one_is_not_needed(tmp_path, monkeypatch):
    monkeypatch.setattr(references, "MAX_INLINE_TOTAL_BYTES", 0)
    monkeypatch.setattr(references, "MAX_SMALL_REFERENCE_BYTES", 0)
    rows = [{"prompt": f"What is {number} + 1?", "answer": number + 1} for number in range(4)]
    first_path = Path(write_rows(tmp_path / "first", rows[:2]))
    write_rows(tmp_path / "part-0", rows[2:3])
    sets = {"a": {"name": "math", "options": {"path": str(first_path)}}}
    added = {"name": "math", "options": {"path": str(tmp_path / "part-*")}}
    overrides = SYNTHETIC_RUN | {"run.environment": {"name": "mix", "options": sets}}
    cluster = LocalCluster(tmp_path / "run", overrides=overrides)
    async with cluster, connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        await client.add_problem_set("b", **added)
        await client.open_session(None)
        await client.add_problem_set("b", **added)
        write_rows(tmp_path / "part-1", rows[3:])
        with pytest.raises(RefusedError, match=r"part-\* has the SHA-256"):
            await client.add_problem_set("b", **added)
        write_rows(tmp_path / "first", [rows[0], rows[1] | {"answer": 3}])
        with pytest.raises(RefusedError, match="has the SHA-256"):
            await client.open_session(None)
        first_path.unlink()
        await client.open_session(None)
        assert len(client.problems) == 3
