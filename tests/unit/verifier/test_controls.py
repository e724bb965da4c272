"""The search for control samples finds those that exist."""

import asyncio
from contextlib import closing, nullcontext
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.samples import SampleState
from rollex.verifier import controls
from rollex.verifier.verdicts import MachineFaultError
from tests.simulation.world import World
from tests.support.known_issues import mark_known_issue
from tests.support.virtual_time import VirtualLoop

SAMPLE_COUNT = 1000


@pytest.mark.parametrize(
    ("claimed_count", "latency_s", "payload_latency_s"),
    [(SAMPLE_COUNT, 2, 2), (SAMPLE_COUNT, 2, 6), (SAMPLE_COUNT, 20, 20), (2, 0, 0)],
)
def test_controls_fail_despite_a_slow_link_or_unclaimed_scores(
    monkeypatch, claimed_count, latency_s, payload_latency_s
):
    fields = {"state": SampleState.CONSUMED, "reward": 1.0, "encoded_environment": b""}
    samples = [
        Mock(sample_id=index, worker_id=index % 7, problem_index=0, **fields)
        for index in range(SAMPLE_COUNT)
    ]

    async def read_samples(_ledger, _blobs, sample_ids, **_options):
        return await asyncio.sleep(latency_s, samples[sample_ids.start : sample_ids.stop])

    async def read_payloads(_ledger, _blobs, requested):
        claims = [Mock(score=1.0 if s.sample_id < claimed_count else None) for s in requested]
        return await asyncio.sleep(payload_latency_s, claims)

    monkeypatch.setattr(controls, "read_samples", read_samples)
    monkeypatch.setattr(controls, "read_check_payloads", read_payloads)
    monkeypatch.setattr(controls, "decode_accepted_payload", lambda payload: payload)
    monkeypatch.setattr(
        controls, "rescore_samples", AsyncMock(return_value=[Mock(outcome=Outcome.FAIL)])
    )
    ledger = AsyncMock(query=AsyncMock(return_value=[]))
    subject = controls.Controls(ledger, Mock(), Mock(), [Mock()], verifier_id=1)

    world = World(seed=0)
    world.ms_per_tick = 1
    checks = Mock(failed_control_score=None)
    VirtualLoop(world).create_task(subject.check_scorer(samples[-1], 0.0, checks))

    with pytest.raises(MachineFaultError, match="passed their checks"):
        world.run_for(60_000)


async def test_refutations_share_one_search_that_finds_no_controls(monkeypatch):
    monkeypatch.setattr(controls, "time", Mock(monotonic=lambda: 1.0))
    monkeypatch.setattr(controls, "read_samples", read_samples := AsyncMock(return_value=[]))
    subject = controls.Controls(Mock(), Mock(), Mock(), [], verifier_id=1)
    for sample_id in range(1, 100):
        await subject.check_refutation(Mock(sample_id=sample_id), Mock())
    assert read_samples.await_count == 1


@pytest.mark.parametrize(
    ("score", "interval_s", "expected_count"), [(0.5, 1, 1), (0.7, 1, 1), (0.0, 1, 2), (0.5, 20, 2)]
)
async def test_overclaims_share_a_recent_search_for_controls(
    monkeypatch, score, interval_s, expected_count
):
    monkeypatch.setattr(controls, "read_samples", read_samples := AsyncMock(return_value=[]))
    # Each search takes 1 s.
    idle_s = 0
    monkeypatch.setattr(controls, "time", Mock(monotonic=lambda: read_samples.await_count + idle_s))
    subject = controls.Controls(Mock(), Mock(), Mock(), [], verifier_id=1)
    failed, checks = Mock(sample_id=1), Mock(failed_control_score=None)
    await subject.check_scorer(failed, 0.5, checks)
    idle_s = interval_s
    await subject.check_scorer(failed, score, checks)
    assert read_samples.await_count == expected_count


async def test_queued_overclaims_wait_for_only_one_search(monkeypatch):
    async def read_no_samples(*_arguments, **_options):
        return await asyncio.sleep(0, [])

    read_samples = AsyncMock(side_effect=read_no_samples)
    monkeypatch.setattr(controls, "read_samples", read_samples)
    monkeypatch.setattr(controls, "time", Mock(monotonic=lambda: read_samples.await_count))
    subject = controls.Controls(Mock(), Mock(), Mock(), [], verifier_id=1)
    failed, checks = Mock(sample_id=1), Mock(failed_control_score=None)
    await asyncio.gather(*(subject.check_scorer(failed, 0.5, checks) for _ in range(3)))
    assert read_samples.await_count == 1


async def is_scorer_accepted(
    monkeypatch, rows, score=0.0, failed_control_score=None, on_read=lambda _subject: None
):
    """Check the scorer for the last of `rows`, each of which has the fields of one sample.

    Each read of samples takes 0.5 s of a mock clock.
    """
    defaults = {"problem_index": 0, "encoded_environment": b"", "is_deleted": False, "added_at": 0}
    time_s = 0
    samples = [
        Mock(sample_id=index, payload_digest=index, **defaults | {"worker_id": index} | row)
        for index, row in enumerate(rows, 1)
    ]

    async def read_samples(_ledger, _blobs, sample_ids, **_options):
        nonlocal time_s
        time_s += 0.5
        on_read(subject)
        return [s for s in samples if s.sample_id in sample_ids and s.added_at <= time_s]

    async def read_payloads(_ledger, _blobs, requested):
        return [None if sample.is_deleted else Mock(score=1.0) for sample in requested]

    async def rescore_samples(_runner, _problems, requested, _payloads):
        return [Mock(outcome=sample.outcome, is_audit=False, reward=1.0) for sample in requested]

    async def list_deleted_blobs(query):
        return [digest for digest in query.digests if samples[digest - 1].is_deleted]

    monkeypatch.setattr(controls, "read_samples", read_samples)
    monkeypatch.setattr(controls, "read_check_payloads", read_payloads)
    monkeypatch.setattr(controls, "read_bundled_payloads", read_payloads)
    monkeypatch.setattr(controls, "time", Mock(monotonic=lambda: time_s))
    monkeypatch.setattr(controls, "_SEARCH_INTERVAL_S", 0)
    monkeypatch.setattr(controls, "decode_accepted_payload", lambda payload: payload)
    monkeypatch.setattr(controls, "rescore_samples", rescore_samples)
    subject = controls.Controls(AsyncMock(query=list_deleted_blobs), Mock(), Mock(), [Mock()], 1)
    checks = Mock(failed_control_score=failed_control_score)
    try:
        await subject.check_scorer(samples[-1], score, checks)
    except MachineFaultError:
        return False
    return True


PASSED = {"state": SampleState.CONSUMED, "reward": 1.0, "outcome": Outcome.PASS}
DELETED = PASSED | {"is_deleted": True}
PENDING = {"state": SampleState.ACKNOWLEDGED, "reward": None, "outcome": Outcome.PASS}
FORGED = PENDING | {"outcome": Outcome.FAIL}


@pytest.mark.parametrize(
    ("rows", "expected"),
    [([PASSED], True), ([PASSED | {"outcome": Outcome.FAIL}], False), ([], False)],
)
async def test_control_above_the_failed_score_proves_a_repair(monkeypatch, rows, expected):
    is_accepted = await is_scorer_accepted(
        monkeypatch, [*rows, FORGED], score=1.0, failed_control_score=0.0
    )
    assert is_accepted == expected


@pytest.mark.parametrize(
    "rows",
    [
        [PENDING] + [FORGED] * 6,
        [PENDING | {"worker_id": 1}] + [FORGED] * SAMPLE_COUNT,
        [PENDING | {"added_at": 15}] + [FORGED] * 3,
        [PASSED | {"added_at": 15}] + [FORGED] * 3,
        pytest.param([FORGED] * 3, marks=mark_known_issue("no honest sample arrives in 20 s")),
    ],
)
async def test_pending_forgeries_do_not_end_a_healthy_verifier(monkeypatch, rows):
    assert await is_scorer_accepted(monkeypatch, [DELETED, *rows])


async def test_failed_pending_controls_end_a_faulty_verifier(monkeypatch):
    assert not await is_scorer_accepted(monkeypatch, [DELETED] + [FORGED] * 5)


async def test_pass_during_the_search_proves_a_repair(monkeypatch):
    def record_pass(subject):
        subject.record_passes([Verdict(1, False, Outcome.PASS, 1.0)])

    assert await is_scorer_accepted(
        monkeypatch, [FORGED], failed_control_score=0.0, on_read=record_pass
    )


async def test_underclaim_reads_few_payloads_if_no_sample_has_a_claim(monkeypatch):
    fields = PASSED | {"reward": 0.0, "problem_index": 0, "encoded_environment": b""}
    samples = [Mock(sample_id=index, worker_id=index % 7, **fields) for index in range(512)]
    read_payloads = AsyncMock(side_effect=lambda *arguments: [b""] * len(arguments[-1]))
    monkeypatch.setattr(controls, "read_samples", AsyncMock(return_value=samples))
    monkeypatch.setattr(controls, "read_check_payloads", read_payloads)
    monkeypatch.setattr(controls, "decode_accepted_payload", Mock(return_value=Mock(score=None)))
    ledger = AsyncMock(query=AsyncMock(return_value=[]))
    subject = controls.Controls(ledger, Mock(), Mock(), [Mock()], verifier_id=1)
    await subject.check_underclaim(samples[-1], 1.0)
    assert read_payloads.await_count == 2


async def test_search_continues_after_a_lost_archive_page(monkeypatch):
    rows = [PASSED | {"outcome": Outcome.FAIL}] + [FORGED] * SAMPLE_COUNT
    on_read = Mock(side_effect=[CorruptDataError("no store holds the page"), None, None])
    assert not await is_scorer_accepted(monkeypatch, rows, on_read=on_read)


@pytest.mark.parametrize(
    ("has_honest_sample", "is_audit"),
    [
        (True, True),
        (True, False),
        pytest.param(False, True, marks=mark_known_issue("each confirmation runs its own search")),
    ],
)
def test_queued_searches_for_pending_controls_do_not_delay_bans(
    monkeypatch, has_honest_sample, is_audit
):
    """Two forgers have 200 overclaims each, and a read of samples takes 50 ms of virtual time."""
    rows = [DELETED | {"worker_id": 1}] + [PENDING | {"worker_id": 2}] * has_honest_sample
    rows += [FORGED | {"worker_id": 3}] * 200 + [FORGED | {"worker_id": 4}] * 200
    fields = {"problem_index": 0, "encoded_environment": b"", "version": 0, "segments": []}
    samples = [
        Mock(sample_id=index, payload_digest=index, is_reexecuted=index == 1, **fields | row)
        for index, row in enumerate(rows, 1)
    ]

    async def read_samples(_ledger, _blobs, sample_ids, **_options):
        return await asyncio.sleep(0.05, samples[sample_ids.start - 1 : sample_ids.stop - 1])

    async def run_check(is_audit, *arguments):
        return [Verdict(s.sample_id, is_audit, s.outcome, 1.0) for s in arguments[-2]]

    payload = Mock(score=1.0)
    read_payloads = AsyncMock(side_effect=lambda *arguments: [payload] * len(arguments[-1]))
    monkeypatch.setattr(controls, "read_samples", read_samples)
    monkeypatch.setattr(controls, "read_check_payloads", read_payloads)
    monkeypatch.setattr(controls, "read_bundled_payloads", AsyncMock(return_value=[None]))
    monkeypatch.setattr(controls, "decode_accepted_payload", lambda payload: payload)
    monkeypatch.setattr(controls, "rescore_samples", partial(run_check, False))
    monkeypatch.setattr(controls, "reexecute_samples", partial(run_check, True))
    world = World(seed=0)
    world.ms_per_tick = 1
    ledger = AsyncMock(query=AsyncMock(return_value=[samples[0].payload_digest]))
    subject = controls.Controls(ledger, Mock(), Mock(), [Mock()], verifier_id=1)
    checks = Mock(failed_control_score=None, has_failed_controls=False, weights_hashes={0: b""})
    slot, confirmed_worker_ids = asyncio.Semaphore(1), set()

    async def confirm_overclaim(sample):
        await subject.check_scorer(sample, 0.0, checks, slot)
        async with slot:
            confirmed_worker_ids.add(sample.worker_id)

    async def confirm_in_slot():
        async with slot:
            if is_audit:
                await subject.check_policy(samples[-1], Mock(), checks)
            else:
                await subject.check_scorer(samples[-1], 0.0, checks)

    with closing(VirtualLoop(world)) as loop:
        monkeypatch.setattr(controls, "time", Mock(monotonic=loop.time))
        for sample in samples[-400:]:
            loop.create_task(confirm_overclaim(sample))
        # The first search for pending controls is now running, and the others are queued.
        world.run_for(200)
        loop.create_task(confirm_in_slot())
        world.run_for(20_000)
    assert confirmed_worker_ids == {3, 4}


@pytest.mark.parametrize("score_status", ["unparsed", "timeout", "scored"])
async def test_only_a_scored_control_excuses_a_control_that_rises(monkeypatch, score_status):
    passed = Verdict(1, False, Outcome.PASS, 0.0, score_status)
    raised = Verdict(2, False, Outcome.DOUBTFUL, 1.0, is_underclaim=True)
    monkeypatch.setattr(controls, "rescore_samples", AsyncMock(side_effect=[[passed], [raised]]))
    subject = controls.Controls(AsyncMock(), Mock(), Mock(), [], verifier_id=1)
    subject._find_controls = AsyncMock(return_value=[(Mock(), b""), (Mock(), b"")])
    with nullcontext() if score_status == "scored" else pytest.raises(MachineFaultError):
        await subject.check_underclaim(Mock(), 1.0)


@mark_known_issue("only the first four controls are rescored")
@pytest.mark.parametrize("unparsed_count", [4, 60])
async def test_unparsed_controls_are_replaced(monkeypatch, unparsed_count):
    samples = [
        Mock(sample_id=index, reward=0.0, encoded_environment=b"")
        for index in range(unparsed_count + 1)
    ]

    async def find_controls(_disputed, search):
        return [(each, b"") for each in samples if search.rank_sample(each) is not None][:4]

    async def rescore_samples(_runner, _problems, batch, _payloads):
        if (sample_id := batch[0].sample_id) < unparsed_count:
            return [Verdict(sample_id, False, Outcome.PASS, 0.0, "unparsed")]
        return [Verdict(sample_id, False, Outcome.DOUBTFUL, 1.0, is_underclaim=True)]

    monkeypatch.setattr(controls, "rescore_samples", rescore_samples)
    subject = controls.Controls(AsyncMock(), Mock(), Mock(), [], verifier_id=1)
    subject._find_controls = find_controls
    check = subject.check_underclaim(Mock(encoded_environment=b""), 1.0)
    [result] = await asyncio.gather(check, return_exceptions=True)
    assert isinstance(result, MachineFaultError)


@mark_known_issue("one control that rises ends a verifier if the others are unparsed")
async def test_one_wrong_zero_among_unparsed_controls_ends_no_healthy_verifier(monkeypatch):
    verdicts = [[Verdict(index, False, Outcome.PASS, 0.0, "unparsed")] for index in range(3)]
    verdicts.append([Verdict(3, False, Outcome.DOUBTFUL, 1.0, is_underclaim=True)])
    monkeypatch.setattr(controls, "rescore_samples", AsyncMock(side_effect=verdicts))
    subject = controls.Controls(AsyncMock(), Mock(), Mock(), [], verifier_id=1)
    subject._find_controls = AsyncMock(return_value=[(Mock(), b"") for _ in verdicts])
    [result] = await asyncio.gather(subject.check_underclaim(Mock(), 1.0), return_exceptions=True)
    assert not isinstance(result, MachineFaultError)
