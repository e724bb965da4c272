"""The worker loop against real gateways: leases, submissions and recovery."""

import asyncio
import copy

import msgspec
import pytest
from nacl.signing import SigningKey

from rollex.execution.interface import Failure
from rollex.gateway import channel
from rollex.protocol import commands
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.limits import SESSION_TIMEOUT_S
from rollex.protocol.manifests import Manifest
from rollex.protocol.messages import (
    Acknowledged,
    Announcement,
    Challenge,
    Commit,
    Committed,
    Demand,
    Grant,
    Ping,
    Pong,
    Refusal,
    Release,
    Reveal,
    Welcome,
)
from rollex.protocol.run import PluginSpec
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.protocol.signing import sign_document
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker import gateway_policy
from rollex.worker.core import RunChangedError
from rollex.worker.events import IdleReason, LeaseEnd
from tests.support.exchange import check_invariants
from tests.support.known_issues import mark_known_issue
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until


@pytest.fixture
async def cluster():
    async with open_memory_cluster() as opened:
        yield opened
        check_invariants(opened.state)


def drop_first(message_type):
    dropped = []

    def filter_message(message):
        if isinstance(message, message_type) and not dropped:
            dropped.append(message)
            return None
        return message

    return filter_message


def list_lease_ends(volunteer):
    return [(lease.sample_id, cause) for lease, cause, _ in volunteer.events["lease_ended"]]


async def test_samples_of_every_slot_are_verified_and_acknowledged_once(cluster):
    cluster.start_verifier()
    volunteer = cluster.add_volunteer(slot_count=3, batch_size=4, max_prefetch_batches=2)
    volunteer.permit_batches(60)
    await volunteer.wait_for_acknowledged(60)
    await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] >= 60)
    assert len(set(volunteer.acknowledged_ids)) == len(volunteer.acknowledged_ids)
    assert not volunteer.events["refused"]
    assert not cluster.state.bans


async def test_submission_does_not_occupy_the_slot(cluster):
    volunteer = cluster.add_volunteer()
    volunteer.link.filter_received = lambda message: (
        None if isinstance(message, Committed) else message
    )
    volunteer.permit_batches(3)
    await volunteer.wait_until(lambda: len(volunteer.events["generation_started"]) == 4)
    assert len(volunteer.disk.submissions) == 3


async def test_full_outbox_stops_the_demand_until_samples_are_acknowledged(cluster):
    volunteer = cluster.add_volunteer(max_unacknowledged_samples=2)
    volunteer.link.filter_received = lambda message: (
        None if isinstance(message, Committed) else message
    )
    volunteer.permit_batches(5)
    await volunteer.wait_until(lambda: (IdleReason.OUTBOX_FULL,) in volunteer.events["waiting"])
    assert len(volunteer.disk.submissions) == 2
    volunteer.link.filter_received = lambda message: message
    await volunteer.wait_for_acknowledged(5)
    assert not volunteer.disk.submissions


@pytest.mark.parametrize("message_type", [Challenge, Welcome, Grant, Committed, Acknowledged])
async def test_lost_reply_is_recovered_without_losing_a_lease(cluster, message_type):
    volunteer = cluster.add_volunteer()
    volunteer.link.filter_received = drop_first(message_type)
    await volunteer.submit_samples(2)
    assert sorted(volunteer.acknowledged_ids) == [1, 2]
    assert len(volunteer.events["connected"]) == 1


async def test_request_is_repeated_by_the_second_pong(cluster, monkeypatch):
    monkeypatch.setattr("rollex.worker.gateways.MAX_OVERLOAD_FACTOR", 1)
    volunteer = cluster.add_volunteer()
    volunteer.link.filter_received = drop_first(Committed)
    await volunteer.submit_samples()
    types = list(map(type, volunteer.link.sent))
    first_index = types.index(Commit)
    assert types[first_index : types.index(Commit, first_index + 1)].count(Ping) <= 2


@pytest.mark.parametrize("reason", [Reason.NOT_COMMITTED, Reason.UNAVAILABLE, Reason.RATE_LIMITED])
async def test_transient_refusal_repeats_the_same_commit(cluster, reason):
    volunteer = cluster.add_volunteer()

    def refuse_first_reveal(message):
        if isinstance(message, Acknowledged) and not volunteer.events["refused"]:
            return Refusal(reason, "planted", message.sample_id, retry_after_s=0.01)
        return message

    volunteer.link.filter_received = refuse_first_reveal
    await volunteer.submit_samples()
    first, second = volunteer.link.list_sent(Commit)
    assert first == second
    assert [is_final for *_, is_final in volunteer.events["refused"]] == [False]


async def test_final_refusal_releases_the_lease_and_empties_the_outbox(cluster):
    volunteer = cluster.add_volunteer()
    volunteer.link.filter_sent = lambda message: (
        msgspec.structs.replace(message, salt=bytes(16)) if isinstance(message, Reveal) else message
    )
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: cluster.state.totals.lost_lease_counts)
    assert volunteer.link.list_sent(Release) == [Release([1], is_failure=True)]
    assert not volunteer.disk.submissions
    assert "commitment_mismatch" in volunteer.recorder.get_status().refused


async def test_failed_jobs_are_released_as_failures_and_the_worker_backs_off(cluster):
    volunteer = cluster.add_volunteer(slot_count=8)
    await volunteer.wait_for_running(8)
    volunteer.runner.is_failing = True
    volunteer.permit_batches(3)
    await volunteer.wait_until(lambda: cluster.state.totals.lost_lease_counts == {"failed": 3})
    assert (IdleReason.FAILING,) in volunteer.events["waiting"]
    volunteer.runner.is_failing = False
    await volunteer.wait_for_running(8)


async def test_job_that_exceeds_the_memory_is_released_as_such(cluster):
    volunteer = cluster.add_volunteer(slot_count=1)
    await volunteer.wait_for_running()
    volunteer.runner.is_failing = True
    volunteer.runner.failure = Failure("too long", exceeds_memory=True)
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: cluster.state.totals.lost_lease_counts)
    assert cluster.state.totals.lost_lease_counts == {"exceeded_memory": 1}


async def test_stale_lease_is_stopped_and_replaced(cluster):
    volunteer = cluster.add_volunteer(slot_count=1)
    [stale_id] = await volunteer.wait_for_running()
    await cluster.publish_versions(4)
    await volunteer.wait_until(lambda: volunteer.events["weights_installed"][-1][0].version == 4)
    assert volunteer.runner.running_ids == {stale_id}
    await cluster.publish_versions()
    await volunteer.wait_until(lambda: volunteer.runner.running_ids - {stale_id})
    assert list_lease_ends(volunteer) == [(stale_id, LeaseEnd.STALE)]
    assert volunteer.events["lease_granted"][-1][0].version >= 4


async def test_held_out_lease_outlasts_max_lag():
    sets = {
        "exam": {"name": "synthetic", "weight": 1000, "is_held_out": True},
        "train": {"name": "arithmetic", "weight": 1e-6},
    }
    settings = {"environment": PluginSpec("mix", sets), "verification": VerificationSettings(1, 1)}
    async with open_memory_cluster(**settings) as cluster:
        volunteer = cluster.add_volunteer(slot_count=1)
        [sample_id] = await volunteer.wait_for_running()
        await cluster.publish_versions(12)
        await volunteer.wait_until(
            lambda: volunteer.events["weights_installed"][-1][0].version == 12
        )
        await volunteer.submit_samples()
        cluster.start_verifier()
        await wait_until(lambda: cluster.state.samples[sample_id].state.is_terminal)
        sample = cluster.state.samples[sample_id]
        assert sample.state is SampleState.EVALUATED and sample.is_reexecuted


@mark_known_issue("bug 498: a held-out sample is dropped after 32 versions")
async def test_held_out_lease_outlasts_33_versions():
    sets = {
        "exam": {"name": "synthetic", "weight": 1000, "is_held_out": True},
        "train": {"name": "arithmetic", "weight": 1e-6},
    }
    async with open_memory_cluster(environment=PluginSpec("mix", sets)) as cluster:
        volunteer = cluster.add_volunteer(slot_count=1)
        await volunteer.wait_for_running()
        await cluster.publish_versions(33)
        await volunteer.wait_until(
            lambda: volunteer.events["weights_installed"][-1][0].version == 33
        )
        await volunteer.submit_samples()
        assert list_lease_ends(volunteer) == []


async def test_cancelled_lease_is_dropped_from_its_batch(cluster):
    volunteer = cluster.add_volunteer(batch_size=2)
    cancelled_id, kept_id = await volunteer.wait_for_running(2)
    volunteer.link.filter_received = lambda message: (
        Grant(message.leases, [cancelled_id], None) if isinstance(message, Grant) else message
    )
    await cluster.publish_versions()
    await volunteer.wait_until(lambda: volunteer.events["lease_ended"])
    await volunteer.submit_samples()
    assert list_lease_ends(volunteer) == [(cancelled_id, LeaseEnd.CANCELLED)]
    assert volunteer.acknowledged_ids == [kept_id]


@pytest.mark.parametrize("is_paused", [False, True])
async def test_worker_leaves_a_dead_or_paused_gateway_and_keeps_its_leases(is_paused):
    async with open_memory_cluster(gateway_count=2) as cluster:
        volunteer = cluster.add_volunteer(slot_count=2)
        sample_ids = await volunteer.wait_for_running(2)
        failed_url = volunteer.gateway_url
        if is_paused:
            volunteer.link.silent_urls.add(failed_url)
        else:
            await cluster.stop_gateway(failed_url)
        await volunteer.submit_samples(2)
        assert volunteer.gateway_url != failed_url
        assert sorted(volunteer.acknowledged_ids) == sample_ids
        assert not cluster.state.totals.lost_lease_counts


@pytest.fixture
def immediate_pongs(monkeypatch):
    """For each ping that a gateway decodes, whether it answers in that event loop iteration."""
    results, pongs = [], []
    decode_message, send_message = channel.decode_worker_message, channel.Channel.send_message

    def decode_and_check(data):
        if isinstance(message := decode_message(data), Ping):
            count = len(pongs)
            asyncio.get_running_loop().call_soon(lambda: results.append(len(pongs) > count))
        return message

    def send_and_record(self, message):
        if isinstance(message, Pong):
            pongs.append(message)
        send_message(self, message)

    monkeypatch.setattr(channel, "decode_worker_message", decode_and_check)
    monkeypatch.setattr(channel.Channel, "send_message", send_and_record)
    return results


@pytest.mark.usefixtures("long_gateway_timeouts")
async def test_ledger_outage_causes_no_reconnection(immediate_pongs):
    async with open_memory_cluster(gateway_count=2) as cluster:
        volunteer = cluster.add_volunteer()
        await volunteer.wait_for_running()
        cluster.ledger.has_quorum.clear()
        joining = cluster.add_volunteer()
        volunteer.permit_batches()
        for worker in (volunteer, joining):
            await worker.wait_until(lambda worker=worker: worker.events["ledger_reachability"])
        assert "ledger" in volunteer.recorder.get_status().activity
        assert not volunteer.acknowledged_ids
        cluster.ledger.has_quorum.set()
        await volunteer.wait_for_acknowledged(1)
        await joining.submit_samples()
        assert len(volunteer.link.attempted_urls) == len(joining.link.attempted_urls) == 1
        assert volunteer.events["ledger_reachability"] == [(False,), (True,)]
        assert set(immediate_pongs) == {True}


async def test_worker_leaves_a_gateway_that_stays_cut_off_from_the_ledger(monkeypatch):
    monkeypatch.setattr(gateway_policy, "FIRST_OUTAGE_MOVE_DELAY_S", 0.1)
    async with open_memory_cluster(gateway_count=2) as cluster:
        volunteer = cluster.add_volunteer()
        await volunteer.wait_for_running()
        cluster.ledger.has_quorum.clear()
        volunteer.permit_batches()
        await volunteer.wait_until(lambda: len(set(volunteer.link.attempted_urls)) == 2)
        cluster.ledger.has_quorum.set()
        await volunteer.wait_for_acknowledged(1)


async def test_idle_connection_sends_heartbeats(cluster, monkeypatch):
    volunteer = cluster.add_volunteer()
    monkeypatch.setattr("rollex.worker.demand.HEARTBEAT_INTERVAL_S", 0.05)
    await volunteer.wait_for_running()
    volunteer.link.sent.clear()
    await volunteer.wait_until(lambda: len(volunteer.link.list_sent(Demand)) >= 10)
    assert {demand.count for demand in volunteer.link.list_sent(Demand)} == {0}


async def test_session_that_timed_out_is_reopened(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    await cluster.ledger.advance_time(2 * SESSION_TIMEOUT_S)
    await volunteer.submit_samples(2)
    assert len(volunteer.events["connected"]) == 2


async def test_older_manifest_is_ignored_even_after_a_restart(cluster):
    first = cluster.add_volunteer()
    announcements = []

    def record_announcement(message):
        if isinstance(message, Announcement):
            announcements.append(message)
        return message

    first.link.filter_received = record_announcement
    await first.wait_for_running()
    await cluster.publish_versions(2)
    await first.wait_until(lambda: first.disk.highest_version == 2)
    await first.kill()

    restarted = cluster.add_volunteer(key=first.key, disk=first.disk)
    restarted.link.filter_received = lambda message: (
        announcements[0]
        if isinstance(message, Announcement) and cluster.state.version == 2
        else message
    )
    await restarted.wait_until(lambda: restarted.link.list_sent(Demand))
    await asyncio.sleep(0.1)
    await cluster.publish_versions()
    await restarted.wait_for_running()
    assert [manifest.version for (manifest,) in restarted.events["manifest"]] == [3]


async def test_manifest_without_the_operators_signature_is_never_followed(cluster):
    manifest = Manifest(cluster.state.run.description.run_id, 99, 99, bytes(32), [])
    forged = Announcement(sign_document(SigningKey.generate(), manifest))
    volunteer = cluster.add_volunteer()
    volunteer.link.filter_received = lambda message: (
        forged
        if isinstance(message, Announcement) and not volunteer.events["disconnected"]
        else message
    )
    await volunteer.submit_samples()
    assert volunteer.disk.highest_version == 0
    assert "invalid manifest" in volunteer.events["disconnected"][0][1]


async def test_cloned_identity_and_disk_work_side_by_side_without_a_ban(cluster):
    cluster.start_verifier()
    original = cluster.add_volunteer()
    original.link.filter_sent = lambda message: None if isinstance(message, Commit) else message
    original.permit_batches()
    await original.wait_until(lambda: original.disk.submissions)
    clone = cluster.add_volunteer(key=original.key, disk=copy.deepcopy(original.disk))
    original.link.filter_sent = lambda message: message
    for volunteer in (original, clone):
        volunteer.permit_batches(5)
    await asyncio.gather(original.wait_for_acknowledged(6), clone.wait_for_acknowledged(6))
    await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == 11)
    assert len(cluster.state.workers) == 1
    assert not cluster.state.bans


async def test_worker_stops_although_a_download_fails_as_it_is_cancelled(cluster):
    class FailingTransport(HttpTransport):
        is_streaming = False

        async def stream_body(self, url, token, priority):
            self.is_streaming = True
            try:
                yield await asyncio.Future()
            finally:
                raise UnavailableError("planted")

    transport = FailingTransport()
    volunteer = cluster.add_volunteer(transport=transport)
    await volunteer.wait_until(lambda: transport.is_streaming)
    volunteer.worker.stop()
    await wait_until(volunteer.task.done)
    assert volunteer.task.result() is None


async def test_ban_ends_the_worker(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    await cluster.ledger.submit(commands.AddBan(0, "planted"))
    volunteer.permit_batches()
    with pytest.raises(RefusedError) as raised:
        await volunteer.task
    assert raised.value.reason is Reason.BANNED


async def test_batch_that_ends_as_a_ban_arrives_starts_no_other(cluster):
    loop_errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, error: loop_errors.append(error))
    volunteer = cluster.add_volunteer()
    connect = volunteer.link.connect

    async def connect_and_wrap_close(gateway_url):
        connection = await connect(gateway_url)
        close = connection.close

        async def close_and_finish_batch():
            await close()
            volunteer.permit_batches()

        connection.close = close_and_finish_batch
        return connection

    def add_queued_lease(message):
        if isinstance(message, Grant) and message.leases:
            message.leases.append(msgspec.structs.replace(message.leases[0], sample_id=1000))
        return message

    volunteer.link.connect = connect_and_wrap_close
    volunteer.link.filter_received = add_queued_lease
    await volunteer.wait_for_running()
    volunteer.link.filter_received = lambda _: Refusal(Reason.BANNED, "planted")
    await cluster.publish_versions()
    with pytest.raises(RefusedError, match="planted"):
        await volunteer.task
    assert loop_errors == []


async def test_unknown_invite_ends_the_worker(cluster):
    volunteer = cluster.add_volunteer(msgspec.structs.replace(cluster.invite, token=b"other"))
    with pytest.raises(RefusedError) as raised:
        await volunteer.task
    assert raised.value.reason is Reason.INVALID_INVITE


def change_description(cluster, volunteer, **changes):
    description = msgspec.structs.replace(cluster.state.run.description, **changes)
    signed = sign_document(cluster.operator_key, description)
    volunteer.link.filter_received = lambda message: (
        Challenge(message.nonce, signed) if isinstance(message, Challenge) else message
    )


async def test_failed_self_test_ends_the_worker_before_it_enrolls(cluster):
    volunteer = cluster.add_volunteer()
    change_description(cluster, volunteer, fingerprint=bytes(32))
    with pytest.raises(RefusedError) as raised:
        await volunteer.task
    assert raised.value.reason is Reason.SELF_TEST_FAILED
    assert not cluster.state.workers


async def test_new_run_ends_the_worker(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    change_description(cluster, volunteer, run_id=bytes(16))
    await cluster.stop_gateway(cluster.urls[0])
    await cluster.start_gateway(cluster.urls[0])
    volunteer.permit_batches()
    with pytest.raises(RunChangedError):
        await volunteer.task


async def test_operator_sees_the_error_of_a_failed_lease(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    volunteer.runner.is_failing = True
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: cluster.state.scheduling.worker_errors)
    assert [error.detail for error in cluster.state.scheduling.worker_errors.values()] == [
        "planted failure"
    ]
