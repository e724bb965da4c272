"""The program of a runner's child: it answers requests until its parent exits."""

import mmap
import os
import signal
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO
from weakref import WeakValueDictionary

import msgspec

from rollex.environments import load_environment
from rollex.environments.progress import add_progress_listener
from rollex.execution import calls
from rollex.execution.engine import Engine, load_job_environment
from rollex.execution.episodes import check_tools
from rollex.execution.interface import Failure, build_failure
from rollex.execution.probes import generate_probe
from rollex.policies import load_policy
from rollex.policies.interface import StepwisePolicy, ThreadedPolicy, can_switch_versions
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.protocol.payloads import decode_payload
from rollex.subprocesses import FRAME_HEADER, encode_frame, exit_with_parent, read_frames
from rollex.weights.cache.memory import BufferHandle, open_shared_buffer


class _Server:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        # A mapping that the policy has dropped must not keep an evicted version in memory.
        self._buffers: WeakValueDictionary[BufferHandle, mmap.mmap] = WeakValueDictionary()
        self._check_segment: Callable[[Weights, int], object] | None = None

    def answer_request(self, request: calls.AnyRequest) -> Iterator[object]:
        """Yield each result as soon as it is known, so that the parent can time each job."""
        engine = self._engine
        match request:
            case calls.ComputeFingerprint():
                yield engine.policy.compute_fingerprint()
            case calls.GetRunsCode(encoded_environment):
                try:
                    yield load_job_environment(encoded_environment).runs_code
                except RollexError as error:
                    yield build_failure(error)
            case (
                calls.DecodeSteps()
                | calls.GenerateProbe()
                | calls.CheckSegment()
                | calls.VerifyPayloads()
            ):
                yield from self._answer_with_weights(request)
            case calls.ReportScores(jobs, payloads):
                for job, payload in zip(jobs, payloads, strict=True):
                    try:
                        yield engine.build_payload(job, decode_payload(payload).generation)
                    except RollexError as error:
                        yield build_failure(error)
            case calls.CheckTools(tools, may_run_code):
                yield check_tools(tools, may_run_code=may_run_code)
            case calls.ContinueEpisode(job, payload, may_run_code):
                yield engine.continue_episode(job, payload, may_run_code=may_run_code)
            case calls.ScorePayloads(jobs, payloads):
                yield from map(engine.score_payload, jobs, payloads)
            case calls.ScoreCases(jobs, completions):
                yield from map(engine.score_case, jobs, completions)

    def _answer_with_weights(
        self,
        request: calls.DecodeSteps
        | calls.GenerateProbe
        | calls.CheckSegment
        | calls.VerifyPayloads,
    ) -> Sequence[object]:
        try:
            weights = self._open_weights(request.weights)
        except OSError as error:
            # After a crash the parent would bisect the jobs, with a new process at each step.
            reply_count = len(request.jobs) if isinstance(request, calls.VerifyPayloads) else 1
            return [
                Failure(f"the weights are missing: {error}", is_machine_fault=True)
            ] * reply_count
        if isinstance(request, calls.VerifyPayloads):
            # An unfinished replay, as of a prefix, holds its attention cache.
            self._check_segment = None
            return self._engine.verify_payloads(weights, request.jobs, request.payloads)
        if isinstance(request, calls.GenerateProbe):
            self._check_segment = None
            return [generate_probe(self._engine.policy, weights, request.job)]
        if isinstance(request, calls.DecodeSteps):
            changes = request.kept_ids, request.added, request.limits
            return [self._engine.decode_steps(weights, *changes)]
        if request.sample is not None:
            self._check_segment = self._engine.start_replay(*request.sample)
        if self._check_segment is None:
            return [Failure("the replay was lost in a restart of the process")]
        return [self._check_segment(weights, request.token_count)]

    def _open_weights(self, reference: calls.WeightsReference) -> Weights:
        handle = reference.buffer
        path = Path(handle.path) if handle.path else None
        deltas = tuple(
            AppliedDelta(weights_hashes, self._open_buffer(delta_handle))
            for weights_hashes, delta_handle in reference.deltas
        )
        buffer = self._open_buffer(handle)
        return Weights(reference.version, reference.weights_hash, buffer, path, deltas)

    def _open_buffer(self, handle: BufferHandle) -> mmap.mmap:
        if (buffer := self._buffers.get(handle)) is None:
            buffer = self._buffers[handle] = open_shared_buffer(handle)
        return buffer


def _take_standard_streams() -> tuple[BinaryIO, BinaryIO]:
    """Move the pipes to private descriptors, so that a plug-in's `print` cannot corrupt them."""
    requests, replies = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb")
    with Path(os.devnull).open("rb") as null_device:
        os.dup2(null_device.fileno(), 0)
    os.dup2(2, 1)
    return requests, replies


def _write_replies(replies: BinaryIO, results: Iterable[object]) -> None:
    for result in results:
        reply = (
            calls.Reply[object](None, result)
            if isinstance(result, Failure)
            else calls.Reply(result, None)
        )
        replies.write(encode_frame(reply))
        replies.flush()


def _write_empty_frame(replies: BinaryIO) -> None:
    replies.write(FRAME_HEADER.pack(0))
    replies.flush()


def serve_requests(frames: Iterator[bytes], replies: BinaryIO) -> None:
    setup = msgspec.msgpack.decode(next(frames), type=calls.Setup)
    try:
        policy = load_policy(setup.policy)
    except RollexError as error:
        is_outage = isinstance(error, UnavailableError)
        _write_replies(replies, [Failure(str(error), is_machine_fault=is_outage)])
        return
    try:
        environment = load_environment(setup.environment) if setup.environment else None
    except RollexError as error:
        _write_replies(replies, [Failure(str(error))])
        return
    try:
        device_name = ""
        if setup.engine is not None and isinstance(policy, ThreadedPolicy):
            device_name = policy.start_engine(setup.engine, setup.sampling)
        fingerprint, explanation = policy.compute_fingerprint(), ""
        if (
            setup.run_fingerprint not in (None, fingerprint)
            and hasattr(policy, "find_run_policy")
            and (run_policy := policy.find_run_policy(setup.run_fingerprint))
        ):
            policy, fingerprint = run_policy, run_policy.compute_fingerprint()
        is_different = setup.run_fingerprint not in (None, fingerprint)
        if is_different and hasattr(policy, "explain_fingerprint"):
            explanation = policy.explain_fingerprint(setup.run_fingerprint)
    except Exception as error:
        detail = build_failure(error).detail
        _write_replies(replies, [Failure(f"the policy's self-test failed: {detail}")])
        return
    # The files that a policy uses during an outage of their source may be outdated.
    outage = getattr(policy, "outage", None)
    if isinstance(outage, UnavailableError) and is_different and not explanation:
        detail = f"{outage}; the cached files do not give the run's fingerprint"
        _write_replies(replies, [Failure(detail, is_machine_fault=True)])
        return
    capabilities = calls.Capabilities(
        policy.batch_size,
        runs_code=environment is not None and environment.runs_code,
        is_stepwise=isinstance(policy, StepwisePolicy),
        can_switch_versions=can_switch_versions(policy),
        fingerprint=fingerprint,
        device_name=device_name,
        fingerprint_explanation=explanation,
    )
    _write_replies(replies, [capabilities])
    # The parent compares them too, but not after a start that was cancelled.
    if setup.fingerprint not in (None, fingerprint):
        return
    add_progress_listener(partial(_write_empty_frame, replies))
    server = _Server(Engine(policy, environment, setup.sampling))
    decoder = msgspec.msgpack.Decoder(calls.AnyRequest)
    for frame in frames:
        _write_replies(replies, server.answer_request(decoder.decode(frame)))


def main() -> None:
    # A terminal sends these to the whole process group; the parent decides what they mean.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if sys.platform != "win32":
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
    exit_with_parent(int(sys.argv[1]))
    requests, replies = _take_standard_streams()
    try:
        serve_requests(read_frames(requests), replies)
    except (BrokenPipeError, StopIteration):
        # The parent has exited. A normal exit would flush the broken pipe again.
        os._exit(1)


if __name__ == "__main__":
    main()
