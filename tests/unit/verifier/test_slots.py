"""After a batch of rescores times out, batches resume unless one of its samples is slow."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rollex.verifier import slots
from tests.unit.verifier.test_verdicts import SAMPLE

SAMPLES = [replace(SAMPLE, sample_id=index) for index in range(4)]


@pytest.mark.parametrize(("slow_id", "batch_count"), [(None, 1), (99, 1), (2, 4)])
async def test_only_a_slow_sample_of_the_batch_ends_batching(monkeypatch, slow_id, batch_count):
    monkeypatch.setattr(slots, "BATCH_TIMEOUT_S", 0)
    monkeypatch.setattr(slots, "time", clock := Mock())
    clock.monotonic.return_value = 0
    subject = slots.VerifierSlots(1, batch_size=8)
    with pytest.raises(slots.SplitBatchError):
        async with subject.reserve_for_scoring(SAMPLES):
            await asyncio.Event().wait()
    assert len([*subject.split_rescores(SAMPLES)]) == 4
    for sample_id in (0, 1, 2, 3, 99):
        subject.record_split_time(sample_id, 3.0 if sample_id == slow_id else 0.001)
    clock.monotonic.return_value = 10
    assert len([*subject.split_rescores(SAMPLES)]) == batch_count
