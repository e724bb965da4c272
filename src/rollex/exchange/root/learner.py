"""The learner's session: its epoch, its ranks and its settings."""

from rollex.exchange.root.artifacts import advance_window
from rollex.exchange.root.state import RootState
from rollex.exchange.uploads import StoreState
from rollex.protocol.commands import JoinSession, OpenSession, ReportLearnerError, Resumption
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.records import LearnerError
from rollex.protocol.settings import FIXED_SETTINGS, RunSettings

_REMEMBERED_LEARNER_TOKENS = 64


def check_epoch(state: RootState, epoch: int) -> None:
    if epoch != state.epoch or not state.learner_tokens:
        raise RefusedError(
            Reason.FENCED, f"epoch is {epoch}, but the current learner has epoch {state.epoch}"
        )


def open_session(state: RootState, stores: StoreState, command: OpenSession) -> Resumption:
    _, checkpoint = state.get_run()
    if command.token not in state.learner_tokens:
        if command.launch_id in state.launch_ids[:-1]:
            raise RefusedError(
                Reason.FENCED,
                "a newer learner has replaced this launch, so its restart may not open a session; "
                "to replace that learner, stop this supervisor and start it again",
            )
        _check_fixed_settings(state, command.settings)
        _check_cell_count(state, command.cell_count)
        needs_exact_replay = (
            checkpoint.version < state.version and not command.settings.allow_inexact_replay
        )
        if command.rank_count != state.rank_count and needs_exact_replay:
            raise RefusedError(
                Reason.CONFLICT,
                f"the learner has {command.rank_count} ranks, but needs {state.rank_count} to "
                f"recompute the versions after checkpoint {checkpoint.version} exactly; "
                "run.allow_inexact_replay = true allows another number",
            )
        state.learner_tokens.append(command.token)
        del state.learner_tokens[:-_REMEMBERED_LEARNER_TOKENS]
        launch_id = command.token if command.launch_id is None else command.launch_id
        if launch_id not in state.launch_ids[-1:]:
            state.launch_ids = [*state.launch_ids, launch_id][-_REMEMBERED_LEARNER_TOKENS:]
        state.epoch += 1
        state.rank_count, state.cell_count = command.rank_count, command.cell_count
        state.reservation = command.reservation
        state.rank_nonces, state.finished_seal_counts = {}, {}
        state.replay_steps = [checkpoint.version] * command.rank_count
        state.replay_end_step = state.version if command.rank_count > 1 else 0
        if command.settings.max_lag != state.settings.max_lag:
            has_samples = any(batch.sample_count for batch in state.batches[state.version])
            state.max_lag_start_step = state.version + has_samples
        if command.settings != state.settings:
            state.settings = command.settings
            advance_window(state, stores)
    return join_session(state, JoinSession(command.token, 0, command.rank_count, command.nonce))


def join_session(state: RootState, command: JoinSession) -> Resumption:
    if command.token not in state.learner_tokens:
        if command.token in state.ended_learner_tokens:
            raise RefusedError(Reason.FENCED, "the operator has ended this session's run")
        raise RefusedError(
            Reason.NOT_FOUND, f"rank 0 has not used session_token {command.token} yet"
        )
    if command.token != state.learner_tokens[-1]:
        raise RefusedError(Reason.FENCED, "a newer learner has opened a session")
    if not command.rank < command.rank_count == state.rank_count:
        raise RefusedError(
            Reason.CONFLICT,
            f"this is rank {command.rank} of {command.rank_count}, but the session has "
            f"{state.rank_count} ranks",
        )
    if command.cell_count is not None and command.cell_count < state.cell_count:
        raise RefusedError(
            Reason.CONFLICT,
            f"the configuration of rank {command.rank} lists {command.cell_count} cells, but that "
            f"of rank 0 lists {state.cell_count}; install the current rollex.toml on every machine",
        )
    if state.rank_nonces.setdefault(command.rank, command.nonce) != command.nonce:
        raise RefusedError(
            Reason.CONFLICT,
            f"rank {command.rank} has already used session_token {command.token}; "
            "restart all ranks with a new one",
        )
    _, checkpoint = state.get_run()
    steps = range(checkpoint.version, state.version + 1)
    return Resumption(
        state.epoch,
        checkpoint,
        [count_known_batches(state, step, command.rank) for step in steps],
        [state.weights_hashes[step] for step in steps],
        state.last_inexact_version,
    )


def record_error(state: RootState, command: ReportLearnerError, time_ms: int) -> None:
    """Keep a step's first error of the current session, since the other ranks then fail too."""
    if command.epoch:
        check_epoch(state, command.epoch)
        known = state.learner_error
        if known and (known.epoch, known.version) == (command.epoch, state.version):
            return
    state.learner_error = LearnerError(
        command.detail, command.rank, command.epoch, state.version, time_ms
    )


def list_ended_tokens(state: RootState) -> list[int]:
    """Return `ended_learner_tokens` for the state that follows the end of the run."""
    return (state.ended_learner_tokens + state.learner_tokens)[-_REMEMBERED_LEARNER_TOKENS:]


def count_known_batches(state: RootState, step: int, rank: int) -> int:
    """Count the batches of `step` that earlier learners, or `rank` of this one, have sealed."""
    batch_ids = (batch.batch_id for batch in state.batches[step])
    return sum(key.epoch < state.epoch or key.rank == rank for key in batch_ids)


def _check_cell_count(state: RootState, cell_count: int) -> None:
    for index, cell in state.remote_cells.items():
        if index >= cell_count and cell.count_workers():
            raise RefusedError(
                Reason.CONFLICT,
                f"cell {index} has workers, but the learner's configuration does not list it; "
                "install the current rollex.toml on the learner's machines",
            )


def _check_fixed_settings(state: RootState, settings: RunSettings) -> None:
    for name in FIXED_SETTINGS:
        stored, given = getattr(state.settings, name), getattr(settings, name)
        if name == "policy":
            stored, given = stored.omit_revision(), given.omit_revision()
        if given != stored:
            raise RefusedError(
                Reason.CONFLICT,
                f"run.{name} is {given}, but this run was created with {stored}; "
                "restore that value, and use `rollex run change` or `rollex run new`",
            )
