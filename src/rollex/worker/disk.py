"""What a worker keeps across restarts, apart from its identity and its weights."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from rollex.protocol.manifests import StoredFile
from rollex.protocol.run import Problem, decode_problems
from rollex.protocol.signing import TrustRoot
from rollex.worker.submission import Submission


class TrustState(NamedTuple):
    # The successors of the invite's trust root, oldest first.
    later_roots: tuple[TrustRoot, ...]
    # The oldest valid manifest key of each operator key that is not retired, in the same order.
    min_generations: dict[bytes, int]


class WorkerDisk(Protocol):
    """Trust is kept by the invite's key. The rest is per run, and needs `open_run` first."""

    def load_trust_state(self, operator_key: bytes) -> TrustState | None: ...

    def save_trust_state(self, operator_key: bytes, state: TrustState) -> None: ...

    def open_run(self, run_id: bytes) -> tuple[int, list[Submission]]:
        """Return the highest version seen (0 if none) and the contents of the outbox."""

    async def save_highest_version(self, version: int) -> None:
        """Return once `version` is durable, however long the disk refuses it."""

    def save_submission(self, submission: Submission) -> None:
        """Add to the outbox. A crash soon after may lose the submission, but not corrupt it."""

    def delete_submission(self, sample_id: int) -> None: ...

    def load_problems(self, file: StoredFile) -> Sequence[Problem] | None: ...

    def save_problems(self, file: StoredFile, data: bytes) -> Sequence[Problem]:
        """Cache the downloaded content of `file` and return it decoded."""

    def delete_other_problems(self, kept_files: Sequence[StoredFile]) -> None: ...

    def load_policy_file(self, file: StoredFile) -> bytes | None: ...

    def save_policy_file(self, file: StoredFile, data: bytes) -> None:
        """Cache the downloaded content of `file` in place of any other."""


class MemoryDisk:
    """A `WorkerDisk` for one run that outlives a `Worker` but not its process.

    Workers in one process can share `problem_sets`, and so hold one copy of the problems.
    """

    def __init__(self, problem_sets: dict[StoredFile, Sequence[Problem]] | None = None) -> None:
        self.highest_version = 0
        self._trust_states: dict[bytes, TrustState] = {}
        self._policy_files: dict[StoredFile, bytes] = {}
        self.submissions: dict[int, Submission] = {}
        self._problem_sets = {} if problem_sets is None else problem_sets

    def load_trust_state(self, operator_key: bytes) -> TrustState | None:
        return self._trust_states.get(operator_key)

    def save_trust_state(self, operator_key: bytes, state: TrustState) -> None:
        self._trust_states[operator_key] = state

    def open_run(self, run_id: bytes) -> tuple[int, list[Submission]]:
        return self.highest_version, list(self.submissions.values())

    async def save_highest_version(self, version: int) -> None:
        self.highest_version = version

    def save_submission(self, submission: Submission) -> None:
        self.submissions[submission.sample_id] = submission

    def delete_submission(self, sample_id: int) -> None:
        self.submissions.pop(sample_id, None)

    def load_problems(self, file: StoredFile) -> Sequence[Problem] | None:
        return self._problem_sets.get(file)

    def save_problems(self, file: StoredFile, data: bytes) -> Sequence[Problem]:
        if file not in self._problem_sets:
            self._problem_sets[file] = decode_problems(data)
        return self._problem_sets[file]

    def delete_other_problems(self, kept_files: Sequence[StoredFile]) -> None:
        """Other workers may still use them."""

    def load_policy_file(self, file: StoredFile) -> bytes | None:
        return self._policy_files.get(file)

    def save_policy_file(self, file: StoredFile, data: bytes) -> None:
        self._policy_files = {file: data}
