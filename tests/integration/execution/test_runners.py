"""The process runners: results, isolation of faults, cancellation and process lifetime."""

import asyncio
import sys
from contextlib import nullcontext

import psutil
import pytest

from rollex.cluster.exit_codes import ExitCode, get_exit_code
from rollex.environments import load_environment
from rollex.environments.interface import Score
from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.plugins import PluginError
from rollex.policies import load_policy
from rollex.policies.interface import Agreement
from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.segments import Segment
from rollex.weights.cache.memory import copy_to_shared_buffer
from tests.support.plugins import create_job, install_plugins
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

FAULTY = PluginSpec("faulty")
SAMPLING = SamplingParameters(max_tokens=1000)
WEIGHTS = Weights(0, bytes(32), b"weights")


def create_jobs(*prompts, reference="reference", token_counts=None):
    problems = [Problem(prompt, reference) for prompt in prompts]
    return [create_job(n, problem, token_counts) for n, problem in enumerate(problems)]


async def generate(runner, jobs, weights=WEIGHTS):
    runner.load_weights(weights)
    return [getattr(result, "payload", result) for result in await runner.generate_payloads(jobs)]


def list_children(process=None):
    children = (process or psutil.Process()).children()
    return [child for child in children if "rollex.execution.child" in child.cmdline()]


@pytest.fixture
async def start_runner(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    runners = []

    async def start(environment=FAULTY, policy=FAULTY, kind=ProcessGenerationRunner, **options):
        runners.append(await kind.start(policy, environment, SAMPLING, PoolOptions(**options)))
        return runners[-1]

    yield start
    for runner in runners:
        await runner.close()
    assert not list_children()


async def test_both_runners_give_the_same_results(start_runner):
    pool = await start_runner(slot_count=2)
    inline = InlineRunner(load_policy(FAULTY), load_environment(FAULTY), SAMPLING)
    jobs = create_jobs("a", "generate raise", "score raise", "score nan", "score print", "b")
    payloads = await generate(pool, jobs)
    assert payloads == await generate(inline, jobs)
    assert [isinstance(payload, Failure) for payload in payloads] == [0, 1, 1, 1, 0, 0]
    assert await pool.compute_fingerprint() == await inline.compute_fingerprint()

    pool = await start_runner(kind=ProcessRunner)
    jobs, payloads = [jobs[0], jobs[0], jobs[0]], [payloads[0], payloads[5], b"garbage"]
    scores = await pool.score_payloads(jobs, payloads)
    assert scores == await inline.score_payloads(jobs, payloads)
    assert [type(score) for score in scores] == [Score, Score, Failure]
    honest, forged, malformed = await pool.verify_payloads(WEIGHTS, jobs, payloads)
    assert [honest, forged, malformed] == await inline.verify_payloads(WEIGHTS, jobs, payloads)
    assert (honest.agreement, forged.agreement) == (Agreement.MATCH, Agreement.MISMATCH)
    assert isinstance(malformed, Failure)


async def refuse_process(*_arguments, **_options):
    raise OSError("Cannot allocate memory")


async def test_supervisor_may_retry_a_start_that_the_system_refuses(start_runner, monkeypatch):
    monkeypatch.setattr(asyncio, "create_subprocess_exec", refuse_process)
    with pytest.raises(PluginError) as raised:
        await start_runner()
    assert get_exit_code(raised.value) is ExitCode.FAILURE


async def test_slot_survives_a_restart_that_the_system_refuses(start_runner, monkeypatch):
    pool = await start_runner()
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "create_subprocess_exec", refuse_process)
        await generate(pool, create_jobs("generate crash"))
        [failure] = await asyncio.wait_for(generate(pool, create_jobs("a")), 10)
    assert "Cannot allocate memory" in failure.detail
    [payload] = await generate(pool, create_jobs("a"))
    assert isinstance(payload, bytes)


@pytest.mark.parametrize(
    ("prompt", "detail"),
    [
        ("generate raise", "planted"),
        ("generate crash", "crashed"),
        ("generate hang", "timed out"),
        ("score crash", "crashed"),
        ("score hang", "timed out"),
    ],
)
@pytest.mark.parametrize("policy_name", ["faulty", "stepwise"])
async def test_crash_or_hang_fails_only_its_own_job(start_runner, prompt, detail, policy_name):
    policy = PluginSpec(policy_name, {"median_tokens": 1000})
    runner = await start_runner(policy=policy, policy_timeout_s=2, score_timeout_s=2)
    first, failure, last = await generate(runner, create_jobs("a", prompt, "b"))
    assert detail in failure.detail
    assert decode_payload(first).score == decode_payload(last).score == 0


@pytest.mark.parametrize(("environment", "reference"), [(None, "reference"), (FAULTY, None)])
async def test_no_score_is_claimed_without_environment_or_reference(
    start_runner, environment, reference
):
    runner = await start_runner(environment)
    jobs = create_jobs("score crash", reference=reference)
    [payload] = await generate(runner, jobs)
    assert decode_payload(payload).score is None


@pytest.mark.parametrize("prompt", ["a", "generate hang"])
async def test_cancelled_call_frees_its_slot_and_leaves_no_reply_behind(start_runner, prompt):
    runner = await start_runner()
    expected = await generate(runner, create_jobs("b"))
    call = asyncio.create_task(generate(runner, create_jobs(prompt, "c")))
    # The decode loop sends its request in the second iteration.
    for _ in range(2):
        await asyncio.sleep(0)
    await cancel_task(call)
    assert await generate(runner, create_jobs("b")) == expected
    assert len(list_children()) == 1


async def test_weights_stay_loaded_until_a_cancelled_call_has_ended(start_runner):
    runner = await start_runner()
    [child] = list_children()
    call = asyncio.create_task(generate(runner, create_jobs("generate hang")))
    for _ in range(2):
        await asyncio.sleep(0)
    await cancel_task(call)
    await runner.unload_weights(1)
    assert not child.is_running()


async def test_child_that_was_killed_while_idle_is_replaced(start_runner):
    runner = await start_runner()
    [child] = list_children()
    child.kill()
    await wait_until(lambda: not child.is_running())
    await asyncio.sleep(0.05)
    [payload] = await generate(runner, create_jobs("a"))
    assert isinstance(payload, bytes)


async def test_child_has_the_requested_weights_and_one_blas_thread(start_runner):
    runner = await start_runner()
    for version, buffer in enumerate([b"first", copy_to_shared_buffer(b"shared"), b"third"]):
        weights = Weights(version, bytes([version]) * 32, buffer)
        [echo] = await generate(runner, create_jobs("echo", token_counts={version: 1000}), weights)
        assert echo.detail.endswith(f"weights {buffer[:]!r}, threads [1]")


async def test_child_gets_the_deltas_of_a_version(start_runner):
    delta = AppliedDelta(frozenset((b"0", b"1")), copy_to_shared_buffer(b"changes"))
    weights = Weights(0, bytes(32), b"weights", deltas=(delta,))
    [echo] = await generate(await start_runner(), create_jobs("echo"), weights)
    assert "deltas [([b'0', b'1'], b'changes')]" in echo.detail


async def test_running_jobs_join_leave_and_switch_versions(start_runner, tmp_path):
    (gate_path := tmp_path / "gate").touch()
    (ids_path := tmp_path / "gate.ids").touch()
    policy = PluginSpec("stepwise", {"median_tokens": 1000, "gate_path": str(gate_path)})
    versions = [Weights(version, bytes([version]) * 32, b"weights") for version in range(3)]
    runner = await start_runner(policy=policy, batch_size=2)
    jobs = create_jobs("a", "b", token_counts={0: 300, 2: 1000})
    assert (runner.slot_count, runner.batch_size) == (2, 1)

    runner.load_weights(versions[0])
    cancelled = asyncio.create_task(runner.generate_payloads(jobs[:1]))
    await wait_until(lambda: ids_path.read_text() == "[0]")
    call = asyncio.create_task(runner.generate_payloads(jobs[1:]))
    await wait_until(lambda: ids_path.read_text() == "[0, 1]")
    cancelled.cancel()
    await wait_until(lambda: ids_path.read_text() == "[1]")
    gate_path.unlink()
    await runner.unload_weights(2)
    runner.load_weights(versions[2])
    [output] = await call
    segments = decode_payload(output.payload).generation.segments
    assert (output.version, segments) == (0, (Segment(0, 300), Segment(2, 700)))

    verifier = await start_runner(policy=policy, kind=ProcessRunner)
    for claimed, expected in (
        (segments, Agreement.MATCH),
        ([Segment(0, 100)], Agreement.MATCH),
        ([Segment(0, 257), Segment(2, 743)], Agreement.MISMATCH),
        ([Segment(0, 256), Segment(1, 744)], Agreement.MISMATCH),
    ):
        result = await verifier.replay_payload(
            lambda version: nullcontext(versions[version]), jobs[1], output.payload, claimed
        )
        assert result.agreement is expected

    one_version_verifier = await start_runner(kind=ProcessRunner)
    [failure] = await one_version_verifier.score_payloads(jobs[1:], [output.payload])
    assert failure.is_impossible


async def test_missing_plugin_is_named(start_runner):
    with pytest.raises(PluginError, match=r"'absent'.*not installed"):
        await start_runner(PluginSpec("absent"), slot_count=2)


_PARENT_PROGRAM = """
import asyncio
from tests.integration.execution.test_runners import *

async def main():
    runner = await ProcessGenerationRunner.start(FAULTY, FAULTY, SAMPLING, PoolOptions())
    call = asyncio.create_task(generate(runner, create_jobs("generate hang")))
    await asyncio.sleep(0.1)
    print(flush=True)
    await call

asyncio.run(main())
"""


async def test_hanging_child_dies_with_its_parent(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    parent = await asyncio.create_subprocess_exec(
        sys.executable, "-c", _PARENT_PROGRAM, stdout=asyncio.subprocess.PIPE
    )
    await parent.stdout.readline()
    [child] = list_children(psutil.Process(parent.pid))
    parent.kill()
    await parent.wait()

    def has_exited():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await wait_until(has_exited)


async def test_tests_of_one_sample_do_not_stall_the_next(start_runner):
    runner = await start_runner(PluginSpec("faulty", {"runs_code": True}))
    generated_ids = []
    runner.progress.on_generated = generated_ids.extend
    calls = []
    for job in create_jobs("score hang", "a"):
        calls.append(asyncio.create_task(generate(runner, [job])))
        await wait_until(lambda: len(generated_ids) == len(calls))
    assert generated_ids == [0, 1] and not calls[0].done()
    await cancel_task(calls[0])
    assert decode_payload((await calls[1])[0]).score is not None
