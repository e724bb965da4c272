"""Every reader of payloads on real processes, with workers whose reveals share bundles."""

import contextlib
import shutil
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from rollex import connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol import messages
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.errors import RefusedError
from rollex.protocol.invites import decode_invite
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.payloads import decode_payload
from rollex.protocol.queries import ListBundles, ListDeletedBlobs
from rollex.protocol.samples import get_page_index
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.integration.cluster.test_survivor_recovery import (
    erase_two_nodes,
    recover_and_restore,
    stop_front,
    wait_for_replication,
)
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    train_steps,
)
from tests.support.raw_worker import RawWorker
from tests.support.scenario import poll_until

BURST_SIZE = 32


class Fleet:
    """One worker in each cell. `payloads` has every submitted payload, by sample ID."""

    def __init__(self, cluster, http):
        self.cluster, self.http, self.workers, self.payloads = cluster, http, [], {}

    async def connect_worker(self, account):
        invite = decode_invite(await self.cluster.create_invite(account))
        worker = RawWorker(self.http, invite, Mock())
        await worker.connect()
        return worker

    async def submit_burst(self, worker, forged_index=None):
        """Send the reveals without waiting for replies, so that the gateway bundles them."""
        submissions = [
            worker.prepare_submission(lease, "score" if index == forged_index else None)
            for index, lease in enumerate(await worker.take_leases(BURST_SIZE))
        ]
        for reply_type, requests in (
            (messages.Committed, [each.commit for each in submissions]),
            (messages.Acknowledged, [each.reveal for each in submissions]),
        ):
            for request in requests:
                await worker.send_message(request)
            for _ in requests:
                await worker.receive_reply(reply_type)
        for each in submissions:
            self.payloads[each.lease.sample_id] = each.reveal.payload
            worker.drop_lease(each.lease)

    async def train_step(self, client, burst_count=1, has_checkpoint=True):
        """Return the step's samples, each compared with what its worker sent."""
        samples = []
        for worker in () if client.is_replaying else self.workers * burst_count:
            await self.submit_burst(worker)
        async for batch in client.stream_batches():
            samples += batch.samples
        assert [s.payload for s in samples] == [self.payloads[s.record.sample_id] for s in samples]
        state = build_trainer_state(client.step + 1)
        await client.publish_version(state if has_checkpoint else replace(state, checkpoint=None))
        return [sample.record for sample in samples]


@contextlib.asynccontextmanager
async def open_fleet(directory, cell_count, step_sample_count, **overrides):
    overrides |= SYNTHETIC_RUN | {
        "verifier.process_count": 1,
        "run.min_batch_samples": step_sample_count,
        "run.max_batch_samples": step_sample_count,
        "run.verification": {"max_audit_rate": 0.05, "probation_count": 0, "audit_hold_s": 0.1},
    }
    async with (
        LocalCluster(directory, cell_count=cell_count, overrides=overrides) as cluster,
        aiohttp.ClientSession() as http,
    ):
        await train_steps(cluster.config_path, 0)
        fleet = Fleet(cluster, http)
        for index in range(cell_count):
            await wait_for_cell(cluster, index, lambda status: status.cell_count == cell_count)
        for index in range(cell_count):
            fleet.workers.append(await fleet.connect_worker(f"account-{index}"))
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        yield fleet


async def restore_backup(cluster, path):
    flags, names = ["--config", cluster.directory], [f"ledger-{index}" for index in range(6)]
    for name in names:
        await cluster.stop_process(name)
        shutil.rmtree(cluster.get_data_directory(name))
    result = await run_rollex("backup", "restore", path, "--index=0", *flags)
    run_id = next(word for word in result.stdout.split() if word.startswith("--run-id="))
    await run_rollex("backup", "restore", path, "--index=0", "--cell=1", run_id, *flags)
    for name in names:
        cluster.start_process(name)
    await cluster.wait_for_quorum()


@pytest.mark.parametrize("is_from_survivor", [False, True])
async def test_replay_and_evidence_survive_a_restore(tmp_path, is_from_survivor):
    async with open_fleet(tmp_path / "cluster", 2, 2 * BURST_SIZE) as fleet:
        cluster, path = fleet.cluster, tmp_path / "backup.tar"
        flags = ["--config", cluster.directory]
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            forger = await fleet.connect_worker("forger")
            with contextlib.suppress(RefusedError, ConnectionError):
                await fleet.submit_burst(forger, forged_index=BURST_SIZE - 2)
            await poll_until(lambda: run_rollex_json("ban", "list", *flags))
            await fleet.train_step(client)
            records = await fleet.train_step(client, has_checkpoint=False)
        bundled = [record for record in records if record.payload_offset]
        assert {get_sample_cell_index(record.sample_id) for record in bundled} == {0, 1}

        await wait_for_replication(cluster)
        await stop_front(cluster, 2)
        if is_from_survivor:
            await erase_two_nodes(cluster, 1)
            await recover_and_restore(cluster, path, 2)
        else:
            await run_rollex("backup", "create", path, "--index=0", *flags)
            await restore_backup(cluster, path)
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            assert client.is_replaying
            assert await fleet.train_step(client) == records
        assert "Reproduced" in (await run_rollex("ban", "verify", forger.worker_id, *flags)).stdout


def corrupt_payload(directory, payload):
    for path in directory.rglob("*.pack*"):
        if (offset := path.read_bytes().find(payload)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset + len(payload) // 2)
                file.write(b"corrupt!")
            return
    raise AssertionError(f"no pack in {directory} has the payload")


async def test_export_is_complete_after_corruption_an_outage_and_a_merge(tmp_path):
    burst_count, values = 16, {"run.retention.max_unbundled_payloads": 1}
    async with open_fleet(tmp_path / "cluster", 1, burst_count * BURST_SIZE, **values) as fleet:
        cluster, path = fleet.cluster, tmp_path / "samples.jsonl"
        flags = ["--config", cluster.directory]

        async def check_export(records):
            path.unlink(missing_ok=True)
            await run_rollex("export", path, *flags)
            rows = msgspec.json.Decoder().decode_lines(path.read_bytes())
            assert {row["sample_id"]: row["token_ids"] for row in rows} == {
                key: decode_payload(fleet.payloads[key]).generation.token_ids.tolist()
                for key in (record.sample_id for record in records)
            }

        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            records = await fleet.train_step(client, burst_count)
            await wait_for_replication(cluster)
            await cluster.stop_process("ledger-2")
            for index, record in enumerate(records[:: 4 * BURST_SIZE]):
                directory = cluster.get_data_directory(f"ledger-{index % 2}")
                corrupt_payload(directory, fleet.payloads[record.sample_id])
            await check_export(records)
            while len(records) <= SAMPLES_PER_ARCHIVE_PAGE:
                records += await fleet.train_step(client, burst_count)

        first = next(record for record in records if record.payload_offset)
        await poll_until(lambda: cluster.ledger.query(ListBundles(get_page_index(first.sample_id))))
        await poll_until(lambda: cluster.ledger.query(ListDeletedBlobs([first.blob_digest])))

        async def is_bundle_deleted():
            return await cluster.blobs.exclude_store(2).get_payloads([first]) == [None]

        await poll_until(is_bundle_deleted)
        await check_export(records)
        assert (await run_rollex_json("sample", "show", first.sample_id, *flags))["token_ids"]
