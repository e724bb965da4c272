"""An evaluation's directory: its plan, a log of its samples and, until it ends, its weights."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Struct

from rollex.admin.samples import SampleContent
from rollex.cluster.files import delete_file, has_entry
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters
from rollex.protocol.seeds import KEY_BYTES
from rollex.storage.atomic_files import write_atomically
from rollex.weights.cache.memory import read_to_shared_buffer
from rollex.weights.parallel import compute_weights_hash

PLAN_FILE_NAME = "evaluation.json"
LOG_FILE_NAME = "samples.log"
WEIGHTS_FILE_NAME = "weights.safetensors"


class SampleKey(NamedTuple):
    # Counts from the set's first problem.
    problem_index: int
    sample_index: int


class Inputs(Struct, frozen=True):
    """Everything that determines the sample of a `SampleKey` and its score."""

    run_id: str
    release: str
    set_name: str
    version: int
    sampling: SamplingParameters
    seed: int

    def compute_directory_name(self) -> str:
        # The name of a mix's set may have separators of a path.
        name = re.sub(r"[^\w.-]", "_", self.set_name)
        return f"{name}-v{self.version}-{blake3(msgspec.json.encode(self)).hexdigest(4)}"

    def derive_seeds(self, key: SampleKey) -> tuple[int, bytes]:
        """Return a task's seed and its noise key, which are the same in every run and version."""
        text = f"rollex/1/evaluation {self.seed} {key.problem_index} {key.sample_index}"
        digest = blake3(text.encode()).digest(8 + KEY_BYTES)
        return int.from_bytes(digest[:8], "little") >> 1, digest[8:]


class Plan(Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    inputs: Inputs
    weights_hash: str
    is_held_out: bool
    problem_count: int
    # A later call may change these two, and reuses the samples.
    samples_per_problem: int
    pass_reward: float

    def iterate_keys(self) -> Iterator[SampleKey]:
        for problem_index in range(self.problem_count):
            for sample_index in range(self.samples_per_problem):
                yield SampleKey(problem_index, sample_index)


class EvaluationSample(SampleContent, kw_only=True):
    """With an `error`, it has no reward, and no content either if its generation failed."""

    set_name: str
    version: int
    problem_index: int
    sample_index: int
    seed: int
    prompt: str
    token_count: int = 0
    reward: float | None = None
    score_status: str | None = None
    reward_components: dict[str, float] = msgspec.field(default_factory=dict)
    error: str | None = None


S = TypeVar("S", bound=EvaluationSample)


class EvaluationDirectory:
    """Only a process that has locked `path` may call the methods that write."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._plan_path = path / PLAN_FILE_NAME
        self._log_path = path / LOG_FILE_NAME
        self._weights_path = path / WEIGHTS_FILE_NAME

    def find_plan(self, inputs: Inputs) -> Plan | None:
        """Return the stored plan, or None if there is none. Raise if it has other `inputs`."""
        if not has_entry(self._plan_path):
            for path in (self._log_path, self._weights_path):
                if has_entry(path):
                    raise RollexError(f"{path} belongs to no evaluation; choose another --output")
            return None
        plan = self.read_plan()
        for name in Inputs.__struct_fields__:
            if (stored := getattr(plan.inputs, name)) != (expected := getattr(inputs, name)):
                raise RollexError(
                    f"{self.path} has an evaluation whose {name} is {stored}, not {expected}; "
                    "choose another --output"
                )
        return plan

    def read_plan(self) -> Plan:
        try:
            return msgspec.json.decode(self._plan_path.read_bytes(), type=Plan)
        except (msgspec.MsgspecError, UnicodeDecodeError) as error:
            raise RollexError(f"{self._plan_path} does not parse: {error}") from error

    def write_plan(self, plan: Plan) -> None:
        with write_atomically(self._plan_path) as partial_path:
            partial_path.write_bytes(msgspec.json.format(msgspec.json.encode(plan)) + b"\n")

    def read_weights(self, plan: Plan) -> Weights | None:
        """Return None if the file is absent or has another hash than `plan`."""
        if not has_entry(self._weights_path) or not (size := self._weights_path.stat().st_size):
            return None
        with self._weights_path.open("rb") as file:
            buffer = read_to_shared_buffer(file, size, None)
        weights = Weights(plan.inputs.version, compute_weights_hash(buffer), buffer)
        return weights if weights.weights_hash.hex() == plan.weights_hash else None

    def write_weights(self, weights: Weights) -> None:
        with write_atomically(self._weights_path) as partial_path:
            partial_path.write_bytes(weights.buffer)

    def rewrite_log(self) -> None:
        """Make the log durable, if the weights that can replace a lost sample are still there.

        A sync would not do: after a failed one, the page cache keeps data that the disk lacks, and
        the next sync succeeds.
        """
        if has_entry(self._weights_path) and has_entry(self._log_path):
            with (
                write_atomically(self._log_path) as partial_path,
                self._log_path.open("rb") as source,
                partial_path.open("wb") as destination,
            ):
                # `copyfile` may share the source's blocks instead of writing new ones.
                shutil.copyfileobj(source, destination)

    def delete_weights(self) -> None:
        """Call it only if the log was complete after `rewrite_log`."""
        delete_file(self._weights_path)

    def append_sample(self, sample: EvaluationSample) -> None:
        """A record starts with the line break, so it never continues a partly written one."""
        record = msgspec.json.encode(sample)
        try:
            with self._log_path.open("ab") as file:
                file.write(b"\n" + _compute_checksum(record) + b" " + record)
        except OSError as error:
            raise RollexError(f"cannot write {self._log_path}: {error}") from error

    def iterate_samples(self, plan: Plan, sample_type: type[S]) -> Iterator[S]:
        """Yield the last intact record of each key of `plan` that has one, in order of key."""
        if not has_entry(self._log_path):
            return
        key_decoder, decoder = msgspec.json.Decoder(_KeyFields), msgspec.json.Decoder(sample_type)
        offsets: dict[SampleKey, int] = {}
        with self._log_path.open("rb") as file:
            offset = 0
            for line in file:
                checksum, _, record = line.rstrip(b"\n").partition(b" ")
                if checksum == _compute_checksum(record):
                    key = SampleKey(*msgspec.structs.astuple(key_decoder.decode(record)))
                    offsets[key] = offset + len(checksum) + 1
                offset += len(line)
            for key in filter(offsets.__contains__, plan.iterate_keys()):
                file.seek(offsets[key])
                yield decoder.decode(file.readline())


class _KeyFields(Struct):
    problem_index: int
    sample_index: int


def _compute_checksum(record: bytes) -> bytes:
    return blake3(record).hexdigest(8).encode()
