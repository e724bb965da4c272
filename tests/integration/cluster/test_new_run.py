import asyncio
import itertools

import pytest

from rollex import TrainerState, connect_learner
from rollex.admin import backup, runs
from rollex.admin.backup_file import read_backup
from rollex.admin.bans import ban_worker, fetch_ban_report
from rollex.admin.export import export_samples
from rollex.admin.replica_copy import SourceChangedError
from rollex.admin.runs import end_run
from rollex.admin.samples import SampleReporter
from rollex.cluster.local.processes import LocalCluster
from rollex.exchange.machine import Exchange
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import Outcome, ReportVerdicts, TakeChecks, Verdict
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.queries import GetRun, ListBans, ListBatches, ReadSamples
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    SYNTHETIC_RUN,
    build_trainer_state,
    find_worker_id,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until
from tests.support.waiting import wait_until


async def create_empty_run(cluster):
    await train_steps(cluster.config_path, 0)


async def seal_first_step(cluster):
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        assert [batch async for batch in client.stream_batches()]


def replace_run_before_query(monkeypatch, cluster, query_type, create_run=create_empty_run):
    """Delay the next query of `query_type` until another run has replaced the current one."""
    send_query = LedgerClient.query

    async def send_delayed_query(ledger, query, **options):
        if isinstance(query, query_type):
            monkeypatch.setattr(LedgerClient, "query", send_query)
            await run_rollex("run", "new", "--yes", "--config", cluster.directory)
            await create_run(cluster)
        return await send_query(ledger, query, **options)

    monkeypatch.setattr(LedgerClient, "query", send_delayed_query)


async def test_new_run_undoes_a_poisoner_and_keeps_workers_credit_and_bans(tmp_path):
    overrides = SYNTHETIC_RUN | {
        "run.retention.keep_checkpoint_every_versions": 2,
        "run.retention.kept_checkpoint_count": 100,
    }
    async with LocalCluster(tmp_path / "run", overrides=overrides, is_restarted=True) as cluster:
        flags = ["--config", cluster.directory]
        await start_worker(cluster, "laptop", "ana")
        trained = await train_steps(cluster.config_path, 3)
        await start_worker(cluster, "poisoner", "mallory")
        while len({sample.record.worker_id for sample in trained}) < 2:
            trained += await train_steps(cluster.config_path, 1)
        poisoner_id = await find_worker_id(cluster, "mallory")
        await run_rollex("ban", "add", poisoner_id, "--reason=poison", *flags)
        clean_version = (len(trained) // BATCH_SAMPLE_COUNT - 1) // 2 * 2
        report = await run_rollex_json("ban", "report", poisoner_id, *flags)
        assert report["last_clean_checkpoint"] == clean_version
        result = await run_rollex("run", "new", "--yes", "--from-version=1", *flags, exit_code=1)
        assert "no kept checkpoint" in result.stderr

        await run_rollex("run", "new", "--yes", f"--from-version={clean_version}", *flags)
        expected_state = build_trainer_state(clean_version)
        async with connect_learner(cluster.config_path, {"run.group_size": 4}) as client:
            resume = await client.open_session(lambda: build_trainer_state(0))
            assert (resume.version, resume.checkpoint) == (0, expected_state.checkpoint)
            samples = [s async for batch in client.stream_batches() for s in batch.samples]
        assert {s.record.worker_id for s in samples} == {await find_worker_id(cluster, "ana")}
        accounts = await run_rollex_json("account", "list", *flags)
        assert sum(account["consumed_count"] for account in accounts) == len(trained + samples)
        [ban] = await run_rollex_json("ban", "list", *flags)
        assert (ban["worker_id"], ban["is_lifted"]) == (poisoner_id, False)
        result = await run_rollex("ban", "report", poisoner_id, *flags, exit_code=1)
        assert "earlier run" in result.stderr
        await run_rollex("weights", "export", tmp_path / "model.safetensors", *flags)
        assert (tmp_path / "model.safetensors").read_bytes() == expected_state.weights
        await run_rollex("weights", "export", tmp_path / "model.safetensors", *flags, exit_code=1)
        await run_rollex("backup", "create", tmp_path / "backup.tar", "--index=0", *flags)


@pytest.mark.parametrize("is_inherited", [False, True])
async def test_report_names_no_clean_checkpoint_that_inherits_the_samples(tmp_path, is_inherited):
    async with LocalCluster(
        tmp_path / "run", overrides=SYNTHETIC_RUN, is_restarted=True
    ) as cluster:
        flags = ["--config", cluster.directory]
        await start_worker(cluster, "poisoner", "mallory")
        trained = await train_steps(cluster.config_path, 1)
        await run_rollex("run", "new", "--yes", *["--from-version=1"] * is_inherited, *flags)
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
        worker_id = trained[0].record.worker_id
        await run_rollex("ban", "add", worker_id, "--reason=poison", *flags)
        report = await run_rollex_json("ban", "report", worker_id, *flags)
        assert report["last_clean_checkpoint"] == (None if is_inherited else 0)
        assert report["inherited_consumed_count"] == len(trained) * is_inherited
        assert report["last_checkpoint_clean_in_run"] == 0


async def test_exported_directory_loads_with_from_pretrained(tmp_path, monkeypatch):
    transformers = pytest.importorskip("transformers")
    from rollex.policies.huggingface import HuggingFacePolicy, export_weights
    from tests.unit.policies.test_huggingface import create_policy

    (source := tmp_path / "source").mkdir()
    create_policy(source, model_type="llama")
    config = transformers.AutoConfig.from_pretrained(source)
    weights = export_weights(transformers.AutoModelForCausalLM.from_config(config))
    policy = {"name": "huggingface", "options": {"model": str(source)}}
    async with open_cluster(tmp_path / "run", **{"run.policy": policy}) as cluster:
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: TrainerState(weights, b"checkpoint"))
        await run_rollex("weights", "export", tmp_path / "model", "--config", cluster.directory)
        config.rms_norm_eps = 1e-3
        config.save_pretrained(source)
        for index in range(2):
            # The run's stored files replace the changed ones.
            await runs.export_weights(cluster.clients, later := tmp_path / f"later-{index}", None)
            expected_text = (tmp_path / "model/config.json").read_text()
            assert (later / "config.json").read_text() == expected_text
            with monkeypatch.context() as patch:
                patch.setattr(HuggingFacePolicy, "compute_fingerprint", lambda _: bytes(32))
                with pytest.raises(RollexError, match="on this machine is not the run's"):
                    await runs.export_weights(cluster.clients, tmp_path / "changed", None)
            await runs.end_run(cluster.clients, None)
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    assert export_weights(model) == weights


@pytest.mark.parametrize("reader", ["export", "sample", "ban"])
async def test_report_fails_if_the_run_is_replaced_while_it_reads(tmp_path, monkeypatch, reader):
    async with LocalCluster(
        tmp_path / "run", overrides=SYNTHETIC_RUN, is_restarted=True
    ) as cluster:
        await start_worker(cluster, "laptop", "ana")
        record = (await train_steps(cluster.config_path, 1))[0].record
        await ban_worker(cluster.clients, record.worker_id, "poison")
        replace_run_before_query(monkeypatch, cluster, ReadSamples)
        path = tmp_path / "samples.jsonl"
        with pytest.raises(RefusedError, match="the ledger now holds run"):
            if reader == "export":
                await export_samples(cluster.clients, path, range(10))
            elif reader == "sample":
                await (await SampleReporter.open(cluster.clients)).report_sample(record.sample_id)
            else:
                await fetch_ban_report(cluster.clients, record.worker_id, 10)
        assert not path.exists()


async def test_learner_does_not_replay_the_batches_of_the_next_run(tmp_path, monkeypatch):
    async with LocalCluster(
        tmp_path / "run", overrides=SYNTHETIC_RUN, is_restarted=True
    ) as cluster:
        await start_worker(cluster, "laptop", "ana")
        await seal_first_step(cluster)
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(None)
            replace_run_before_query(monkeypatch, cluster, ListBatches, seal_first_step)
            with pytest.raises(RefusedError) as refusal:
                await anext(client.stream_batches())
        assert refusal.value.reason is Reason.FENCED


async def test_ban_report_is_refused_between_two_runs(cluster):
    flags = ["--config", cluster.directory]
    await start_worker(cluster, "laptop", "mallory")
    await train_steps(cluster.config_path, 1)
    await run_rollex("run", "new", "--yes", *flags)
    await run_rollex("ban", "add", 0, "--reason=poison", *flags)
    result = await run_rollex("ban", "report", 0, *flags, exit_code=1)
    assert "earlier run" in result.stderr


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_run_ends_only_after_a_pending_mismatch_or_a_timeout(
    cluster, monkeypatch, caplog, is_confirmed
):
    ledger, sequences = cluster.ledger, itertools.count()

    async def take_audits():
        command = TakeChecks("first", 1, next(sequences), 1, 0, 1, peers=["second"])
        return (await ledger.submit(command)).audits

    async def report_mismatch(host, verifier_id):
        verdict = Verdict(sample.sample_id, True, Outcome.FAIL, evidence=sample)
        await ledger.submit(ReportVerdicts(host, verifier_id, [verdict]))

    await cluster.stop_process("verifier-0")
    await create_empty_run(cluster)
    await start_worker(cluster, "forger", "mallory")
    [sample] = await poll_until(take_audits)
    await report_mismatch("first", 1)
    if is_confirmed:
        ending = asyncio.create_task(end_run(cluster.clients, None))
        await wait_until(lambda: ending.done() or "waiting for verifiers" in caplog.text)
        await report_mismatch("second", 2)
        await ending
    else:
        monkeypatch.setattr("rollex.admin.suspicions.CONFIRMATION_TIMEOUT_S", 0.5)
        await end_run(cluster.clients, None)
        assert f"workers: [{sample.worker_id}]). They end undecided" in caplog.text
    assert await ledger.query(GetRun()) is None
    assert len(await ledger.query(ListBans())) == is_confirmed


async def test_late_attempt_of_a_backup_keeps_a_pending_mismatch(cluster, monkeypatch, tmp_path):
    ledger, sequences, attempt_numbers = cluster.ledger, itertools.count(), itertools.count(1)
    copy_replica = backup.copy_replica

    async def take_audits():
        command = TakeChecks("first", 1, next(sequences), 1, 0, 1, peers=["second"])
        return (await ledger.submit(command)).audits

    async def copy_in_late_attempt(*arguments):
        if next(attempt_numbers) < backup.MAX_ATTEMPTS - 1:
            raise SourceChangedError("the node stopped answering")
        return await copy_replica(*arguments)

    await cluster.stop_process("verifier-0")
    await create_empty_run(cluster)
    await start_worker(cluster, "forger", "mallory")
    [sample] = await poll_until(take_audits)
    verdict = Verdict(sample.sample_id, True, Outcome.FAIL, evidence=sample)
    await ledger.submit(ReportVerdicts("first", 1, [verdict]))
    monkeypatch.setattr(backup, "copy_replica", copy_in_late_attempt)
    await backup.write_backup(cluster.config, cluster.clients, tmp_path / "backup.tar", None)
    with read_backup(tmp_path / "backup.tar") as ([snapshot], blobs):
        audits = Exchange.decode_snapshot(snapshot).state.cell.verification.audits
        assert sample.sample_id in audits
        digests = {audit.sample.blob_digest for audit in audits.values()}
        assert digests <= {blob.digest for blob in blobs}
