"""A caller may overwrite the weights as soon as its audit has been cancelled."""

import asyncio
from contextlib import nullcontext, suppress

import psutil
import pytest

from rollex.environments import load_environment
from rollex.execution.inline import InlineRunner
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.policies import load_policy
from rollex.policies.interface import Agreement
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.segments import Segment
from rollex.weights.cache.memory import copy_to_shared_buffer
from tests.integration.execution.test_runners import list_children
from tests.support.plugins import create_job
from tests.support.volunteers import cancel_task


@pytest.mark.parametrize("is_replay", [False, True])
async def test_cancelled_audit_does_not_read_overwritten_weights(is_replay):
    """The policy would cache the other version's bytes under the hash of the audit's version."""
    spec, sampling = PluginSpec("transformer"), SamplingParameters()
    content, job = bytes(build_fixed_weights().buffer), create_job(0, Problem("12+34=", "46"))
    weights = Weights(0, bytes(32), buffer := copy_to_shared_buffer(content))
    worker = InlineRunner(load_policy(spec), load_environment(PluginSpec("arithmetic")), sampling)
    worker.load_weights(weights)
    [output] = await worker.generate_payloads([job])
    segments = [Segment(0, len(decode_payload(output.payload).generation.token_ids))]
    runner = await ProcessRunner.start(spec, None, sampling, PoolOptions())

    async def audit_sample():
        if not is_replay:
            return (await runner.verify_payloads(weights, [job], [output.payload]))[0]
        return await runner.replay_payload(
            lambda _: nullcontext(weights), job, output.payload, segments
        )

    try:
        [child] = list_children()
        child.suspend()
        call = asyncio.create_task(audit_sample())
        await asyncio.sleep(0)
        await cancel_task(call)
        buffer[:] = build_fixed_weights(divisor=4).buffer
        with suppress(psutil.NoSuchProcess):
            child.resume()
        await runner.compute_fingerprint()
        buffer[:] = content
        assert (await audit_sample()).agreement is Agreement.MATCH
    finally:
        await runner.close()
