"""When payloads are written, and which operations may overtake an unanswered command."""

import asyncio
from types import SimpleNamespace

from rollex.gateway import intake as intake_module
from rollex.gateway.intake import IntakeQueue
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason
from rollex.protocol.messages import Commit, Refusal
from rollex.protocol.operations import BundleResult, DetachSession, RevealBundle, RevealSample

COMMIT = Commit(7, 0, 0, 0, bytes(32), bytes(32), bytes(64))
TIMEOUT_S = 5.0
# Far longer than the intervals between commands.
QUIET_PERIOD_S = 0.2


class ManualLedger:
    def __init__(self):
        self.calls = asyncio.Queue()

    async def submit(self, command):
        is_answered = asyncio.Event()
        self.calls.put_nowait((command.operations, is_answered))
        await is_answered.wait()
        return [None] * len(command.operations)


async def put_blobs(_payloads, digests):
    return SimpleNamespace(receipts=[])


async def test_only_reveals_overtake_an_unanswered_command():
    ledger, results = ManualLedger(), asyncio.Queue()
    intake = IntakeQueue(ledger, SimpleNamespace(put_blobs=put_blobs))
    first, second = DetachSession(1, 1), DetachSession(1, 2)
    reveal = RevealSample(2, COMMIT, b"salt", bytes(32), 4, 1)
    task = asyncio.create_task(intake.run())
    try:
        async with asyncio.timeout(TIMEOUT_S):
            intake.submit_operation(first, results.put_nowait)
            operations, is_first_answered = await ledger.calls.get()
            assert operations == [first]

            intake.submit_operation(second, results.put_nowait)
            intake.submit_reveal(reveal, b"data", results.put_nowait)
            operations, is_reveal_answered = await ledger.calls.get()
            assert operations == [RevealBundle([], [reveal])]

            intake.submit_reveal(reveal, b"data", results.put_nowait)
            operations, _ = await ledger.calls.get()
            assert operations == [RevealBundle([], [reveal])]

            await asyncio.sleep(QUIET_PERIOD_S)
            is_reveal_answered.set()
            await results.get()
            assert ledger.calls.empty()
            assert intake.ledger_calls.get_stall_s() >= QUIET_PERIOD_S / 2

            is_first_answered.set()
            operations, _ = await ledger.calls.get()
            assert operations == [second]
    finally:
        task.cancel()


async def test_retry_shares_no_bundle():
    ledger = ManualLedger()
    intake = IntakeQueue(ledger, SimpleNamespace(put_blobs=put_blobs))
    reveals = [RevealSample(index, COMMIT, b"salt", bytes(32), 4, 1) for index in range(3)]
    for reveal in reveals:
        intake.submit_reveal(reveal, b"data", lambda _: None, is_retry=reveal is reveals[1])
    task = asyncio.create_task(intake.run())
    try:
        operations, _ = await ledger.calls.get()
    finally:
        task.cancel()
    assert operations == [
        RevealBundle([], reveals[1:2]),
        RevealBundle([], reveals[::2], compute_digest(b"datadata")),
    ]


class SlowLink:
    """Stores behind one link, and their ledger. The clock is the count of bytes sent."""

    # 10 s at 100 Mbit/s, with three copies of each payload.
    RECEIPT_LIFETIME_BYTES = 40_000_000

    def __init__(self):
        self.sent_bytes = 0

    async def put_blobs(self, payloads, digests):
        expires_at = self.sent_bytes + self.RECEIPT_LIFETIME_BYTES
        for payload in payloads:
            self.sent_bytes += len(payload)
            await asyncio.sleep(0)
        return SimpleNamespace(receipts=[expires_at])

    async def submit(self, command):
        return [
            BundleResult({})
            if bundle.receipts[0] >= self.sent_bytes
            else Refusal(Reason.INVALID_RECEIPT, "")
            for bundle in command.operations
        ]


async def test_backlog_drains_over_a_slow_link_without_expired_receipts():
    link, results, payload, count = SlowLink(), asyncio.Queue(), bytes(32_000), 3000
    intake = IntakeQueue(link, link)
    # While a command is unanswered, each write submits its own at once. No timer is then involved.
    intake._is_submitting_in_order = True
    for _ in range(count):
        reveal = RevealSample(2, COMMIT, b"salt", bytes(32), len(payload), 1)
        intake.submit_reveal(reveal, payload, results.put_nowait)
    task = asyncio.create_task(intake.run())
    try:
        while results.qsize() < count and link.sent_bytes <= count * len(payload):
            await asyncio.sleep(0)
    finally:
        task.cancel()
    assert (results.qsize(), link.sent_bytes) == (count, count * len(payload))


async def test_writes_shrink_while_they_are_slow_and_recover_afterwards(monkeypatch):
    clock, sizes, results = SimpleNamespace(now_s=0.0, s_per_byte=1e-4), [], asyncio.Queue()
    monkeypatch.setattr(intake_module, "time", SimpleNamespace(monotonic=lambda: clock.now_s))

    async def put_slowly(blobs, digests):
        sizes.append(size := sum(map(len, blobs)))
        clock.now_s += size * clock.s_per_byte
        return SimpleNamespace(receipts=[0])

    async def write_payloads():
        sizes.clear()
        for _ in range(200):
            reveal = RevealSample(2, COMMIT, b"salt", bytes(32), 8192, 1)
            intake.submit_reveal(reveal, bytes(8192), results.put_nowait)
        for _ in range(200):
            await results.get()
        assert sum(sizes) == 200 * 8192

    intake = IntakeQueue(SlowLink(), SimpleNamespace(put_blobs=put_slowly))
    task = asyncio.create_task(intake.run())
    try:
        await write_payloads()
        assert max(sizes[1:]) * clock.s_per_byte <= 5
        clock.s_per_byte = 0
        await write_payloads()
        assert max(sizes) == 512 * 1024
    finally:
        task.cancel()


async def test_write_is_split_into_small_bundles_while_the_ledger_asks_for_that():
    bundle_sizes, results, needs_small_bundles = [], asyncio.Queue(), False

    async def submit(command):
        bundle_sizes.extend(len(bundle.reveals) for bundle in command.operations)
        return [BundleResult({}, (), needs_small_bundles)] * len(command.operations)

    intake = IntakeQueue(SimpleNamespace(submit=submit), SimpleNamespace(put_blobs=put_blobs))
    task = asyncio.create_task(intake.run())
    try:
        for needs_small_bundles in (False, True, False, False):  # noqa: B007
            for index in range(3):
                reveal = RevealSample(index, COMMIT, b"salt", bytes(32), 4, 1)
                intake.submit_reveal(reveal, b"data", results.put_nowait)
            assert [await results.get() for _ in range(3)] == [None] * 3
    finally:
        task.cancel()
    assert bundle_sizes == [3, 3, 1, 1, 1, 3]
