"""Failures that users of similar systems met with verification, scorers and token IDs."""

import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest

from rollex.execution.interface import Output
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.policies import load_policy
from rollex.policies.interface import GenerationRequest
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Commit
from rollex.protocol.payloads import Payload, decode_payload, encode_payload
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.samples import Sample, SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.verifier.verdicts import rescore_samples
from tests.support.cluster import open_cluster, start_worker, train_steps
from tests.support.exchange import Harness
from tests.support.plugins import ScriptedPolicy, install_plugins
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows
from tests.support.volunteers import DEFAULT_SETTINGS, open_memory_cluster
from tests.support.waiting import wait_until

EXAMPLE_PACKAGE = Path(__file__).parents[3] / "examples" / "custom_environment"
FULL_AUDITS = VerificationSettings(min_audit_rate=1)


@pytest.fixture(autouse=True)
def plugins(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)


def create_math_run(tmp_path, completions, **options):
    path = write_rows(tmp_path / "train.jsonl", [{"question": "Secret?", "answer": "#### 1,234"}])
    return {
        "policy": PluginSpec("scripted", {"completions": completions}),
        "environment": PluginSpec("math", {"path": path} | options),
    }


async def collect_samples(cluster, count):
    cluster.start_verifier()
    await cluster.add_volunteer().submit_samples(count)
    await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == count)
    return (await cluster.learner.seal_batch(await cluster.learner.claim_samples(count))).samples


def list_rewards(samples):
    decode = ScriptedPolicy([]).decode_tokens
    return {(decode(sample.generation), sample.record.reward) for sample in samples}


async def start_altering_volunteer(cluster, alter_job=None, alter_payload=None):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_until(lambda: volunteer.runner)
    generate = volunteer.runner.generate_payloads

    async def generate_altered(jobs):
        outputs = await generate(list(map(alter_job, jobs)) if alter_job else jobs)
        return [
            Output(output.version, (alter_payload or bytes)(output.payload)) for output in outputs
        ]

    volunteer.runner.generate_payloads = generate_altered
    volunteer.permit_batches(100)
    return volunteer


async def test_machine_that_computes_differently_is_refused_and_not_banned(monkeypatch):
    async with open_memory_cluster() as cluster:
        policy_type = type(load_policy(DEFAULT_SETTINGS["policy"]))
        with monkeypatch.context() as patch:
            patch.setattr(policy_type, "compute_fingerprint", lambda self: b"other rounding")
            faulty = cluster.add_volunteer()
            with pytest.raises(RefusedError, match=Reason.SELF_TEST_FAILED):
                await faulty.task
        await cluster.add_volunteer(key=faulty.key).submit_samples(1)


def test_doubtful_samples_are_dropped_and_never_add_up_to_a_ban():
    harness = Harness(verification=FULL_AUDITS)
    volunteer = harness.add_volunteer()
    for _ in range(100):
        volunteer.submit_samples(1)
        harness.rescore_all()
        harness.report_verdicts(harness.take_checks().audits, True, Outcome.DOUBTFUL)
        # The longest pause of a throttled worker.
        harness.advance_time_while_online(600)
    assert harness.state.state_counts[SampleState.REJECTED] == 100
    assert harness.state.workers[volunteer.worker_id].throttle_level
    assert harness.state.bans == harness.consume() == []


@pytest.mark.parametrize("change", [{"problem": Problem("an easier prompt")}, {"seed": 1}])
async def test_altered_prompt_or_a_shared_rollout_is_never_trained_on(change):
    async with open_memory_cluster(verification=FULL_AUDITS) as cluster:
        alter_job = partial(msgspec.structs.replace, **change)
        volunteer = await start_altering_volunteer(cluster, alter_job)
        cluster.start_verifier()
        with pytest.raises(RefusedError, match=r"banned \(generation_mismatch\)"):
            await volunteer.task
        assert (await cluster.learner.claim_samples(100)).samples == []


async def test_commitment_is_bound_to_its_worker_and_lease():
    async with open_memory_cluster() as cluster:
        honest, copier = cluster.add_volunteer(), cluster.add_volunteer()
        await honest.submit_samples(1)
        [original] = honest.link.list_sent(Commit)
        copied = {"commitment": original.commitment, "signature": original.signature}
        copier.link.filter_sent = lambda message: (
            msgspec.structs.replace(message, **copied) if isinstance(message, Commit) else message
        )
        copier.permit_batches(1)
        await copier.wait_until(lambda: copier.events["refused"])
        assert cluster.state.totals.acknowledged_count == 1


async def test_hanging_or_failing_scorer_is_an_error_and_never_a_zero_or_a_ban():
    problems = [Problem(f"score {fault}", 1) for fault in ("hang", "crash", "nan", "none")]
    samples = [Sample(index, index, index, 0, 0, 0, 0, 0) for index in range(len(problems))]
    runner = await ProcessRunner.start(
        PluginSpec("scripted", {"completions": ["wrong"]}),
        PluginSpec("faulty"),
        SamplingParameters(),
        PoolOptions(score_timeout_s=5),
    )
    try:
        request = GenerationRequest("", 0, SamplingParameters())
        [generation] = ScriptedPolicy(["wrong"]).generate_tokens(None, [request])
        payloads = [encode_payload(Payload(generation, claim)) for claim in (1, 1, 1, 0)]
        *failed, wrong = await rescore_samples(runner, problems, samples, payloads)
    finally:
        await runner.close()
    for verdict, cause in zip(failed, ("timed out", "crashed", "score is nan"), strict=True):
        assert verdict.outcome is Outcome.ERROR
        assert cause in verdict.detail
    assert (wrong.outcome, wrong.reward) == (Outcome.PASS, 0)


@requires_sandbox
async def test_each_program_gets_its_result_and_none_causes_a_ban(tmp_path):
    rewards = {
        "def add(a, b): return a + b": 1,
        "import numpy\ndef add(*terms: List[int]): return numpy.sum(terms)": 1,
        "import asyncio\nadd = lambda *terms: asyncio.run(asyncio.to_thread(sum, terms))": 1,
        "def add(a, b): return a - b": 0,
        "def add(a, b):\n    while True: pass": 0,
        "import os\nprint('passed')\nos._exit(0)": 0,
    }
    options = {"path": write_rows(tmp_path / "mbpp.jsonl", [MBPP_ROW]), "timeout_s": 5}
    # The loop is rare, because each one takes the whole timeout twice.
    completions = [text for text in rewards for _ in range(1 if "while" in text else 4)]
    run = {
        "run.policy": {"name": "scripted", "options": {"completions": completions}},
        "run.environment": {"name": "python", "options": options},
        "run.sampling.max_tokens": 100,
        "verifier.process_count": 2,
    }
    async with open_cluster(tmp_path / "cluster", **run) as cluster:
        await start_worker(cluster, "with a sandbox", "ana")
        cluster.add_worker("bare", await cluster.create_invite("bo"), ["--cores=1"])
        cluster.processes["bare"].environment["PATH"] = str(tmp_path)
        cluster.start_process("bare")
        samples, is_scored = [], set()
        while len({text for text, _ in list_rewards(samples)}) < len(rewards) or len(is_scored) < 2:
            samples += await train_steps(cluster.config_path, 1)
            is_scored = {
                (s.record.worker_id, decode_payload(s.payload).score is not None) for s in samples
            }
        status = await cluster.ledger.query(GetStatus())
        assert "bwrap is not on PATH" in cluster.read_log("bare")
    assert list_rewards(samples) == set(rewards.items())
    assert sorted(flag for _, flag in is_scored) == [False, True]
    assert set(status.totals.score_status_counts) == {"scored", "timeout"}
    assert status.banned_worker_count == 0


async def test_both_answer_forms_score_and_the_unparsed_share_is_reported(tmp_path):
    rewards = {"#### 1234 apples.\nBye": 1, "So $\\boxed{1{,}234}$.": 1, "#### 1": 0, "No idea": 0}
    async with open_memory_cluster(**create_math_run(tmp_path, list(rewards))) as cluster:
        samples = await collect_samples(cluster, 80)
        status_counts = cluster.state.totals.score_status_counts
    assert list_rewards(samples) == set(rewards.items())
    unparsed_count = sum(len(sample.generation.token_ids) == len("No idea") for sample in samples)
    assert status_counts == {"unparsed": unparsed_count, "scored": 80 - unparsed_count}


async def test_run_is_pinned_to_its_problems(tmp_path):
    async with open_memory_cluster(**create_math_run(tmp_path, ["#### 1"])) as cluster:
        write_rows(tmp_path / "train.jsonl", [{"question": "Secret?", "answer": 1}])
        with pytest.raises(RefusedError, match=r"problems of run\.environment differ"):
            await cluster.learner.open_session(None)


@pytest.mark.parametrize("field", ["score", "log_probabilities"])
async def test_non_finite_number_is_refused_at_intake(field):
    def insert_nan(data):
        payload = decode_payload(data)
        if field == "score":
            return encode_payload(Payload(payload.generation, np.nan))
        return data[:-5] + np.float32(np.nan).tobytes() + data[-1:]

    async with open_memory_cluster() as cluster:
        volunteer = await start_altering_volunteer(cluster, alter_payload=insert_nan)
        await volunteer.wait_until(lambda: volunteer.events["refused"])
        assert Reason.NON_FINITE in repr(volunteer.events["refused"][0])
        assert cluster.state.totals.acknowledged_count == 0


async def test_the_trainer_gets_the_sampled_ids_and_their_log_probabilities():
    async with open_memory_cluster() as cluster:
        installed = cluster.add_volunteer().events["weights_installed"]
        [sample] = await collect_samples(cluster, 1)
        await wait_until(lambda: installed)
    request = GenerationRequest(
        sample.problem.prompt, sample.record.seed, DEFAULT_SETTINGS["sampling"]
    )
    [expected] = load_policy(DEFAULT_SETTINGS["policy"]).generate_tokens(installed[0][0], [request])
    assert np.array_equal(sample.generation.token_ids, expected.token_ids)
    assert np.array_equal(sample.generation.log_probabilities, expected.log_probabilities)


async def test_private_references_reach_verifiers_and_no_worker(tmp_path):
    run = create_math_run(tmp_path, ["#### 1234"])
    async with open_memory_cluster(keep_references_private=True, **run) as cluster:
        [sample] = await collect_samples(cluster, 1)
        file = cluster.state.run.description.problems
        disk = cluster.add_volunteer().disk
        await wait_until(lambda: disk.load_problems(file))
    [problem] = disk.load_problems(file)
    assert (problem.prompt, problem.reference) == (sample.problem.prompt, None)
    assert (decode_payload(sample.payload).score, sample.record.reward) == (None, 1)


async def test_an_environment_and_a_reward_come_from_another_package(tmp_path, monkeypatch):
    source = shutil.copytree(EXAMPLE_PACKAGE, tmp_path / "source")
    flags = ["--quiet", "--no-index", "--no-build-isolation", f"--target={tmp_path / 'site'}"]
    subprocess.run([sys.executable, "-m", "pip", "install", *flags, source], check=True)
    monkeypatch.syspath_prepend(tmp_path / "site")

    run = create_math_run(tmp_path, ["#### 1234"], rewards={"correctness": 1, "brevity": 0.25})
    async with open_memory_cluster(**run) as cluster:
        assert list_rewards(await collect_samples(cluster, 1)) == {("#### 1234", 1.25)}

    words = "apple bridge candle desert engine forest garden harbor island"
    policy = PluginSpec("scripted", {"completions": [words]})
    environment = PluginSpec("word_sorting", {"word_count": 9})
    async with open_memory_cluster(policy=policy, environment=environment) as cluster:
        assert list_rewards(await collect_samples(cluster, 1)) == {(words, 1)}
