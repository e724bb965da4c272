"""The built-in learner's main loop. It uses only the public `LearnerClient`."""

import asyncio
import logging

from threadpoolctl import threadpool_limits

from rollex.environments import load_environment
from rollex.environments.generated import GeneratedEnvironment
from rollex.learner.batches import TrainerState
from rollex.learner.builtin.checkpoints import decode_checkpoint, encode_checkpoint
from rollex.learner.builtin.evaluation import Evaluator
from rollex.learner.builtin.options import LearnerOptions
from rollex.learner.builtin.trainer import Trainer
from rollex.learner.builtin.warm_start import run_warm_start
from rollex.learner.client import LearnerClient
from rollex.learner.screen import create_screen
from rollex.protocol.errors import ConfigError
from rollex.protocol.settings import RunSettings

logger = logging.getLogger(__name__)


async def run_learner(client: LearnerClient, options: LearnerOptions) -> None:
    """Create or resume the run, and train until `options` says to stop or the task is cancelled."""
    # The matrices are small, and idle BLAS threads spin on cores that the cluster needs.
    with threadpool_limits(1, "blas"):
        await _train_policy(client, options)


async def _train_policy(client: LearnerClient, options: LearnerOptions) -> None:
    sampling = client.settings.sampling
    environment = _load_trainable_environment(client.settings)
    evaluator = Evaluator(environment, environment.load_held_out_problems(), sampling)

    def create_initial_state() -> TrainerState:
        optimizer = run_warm_start(environment, sampling, options.seed)
        trainer = Trainer(optimizer, options.learning_rate)
        return _export_state(trainer, {}, evaluator, has_checkpoint=True)

    resume = await client.open_session(create_initial_state)
    if not isinstance(resume.checkpoint, bytes):
        raise ConfigError(f"another trainer wrote this run's checkpoint, {resume.checkpoint.uri}")
    trainer = Trainer(decode_checkpoint(resume.checkpoint), options.learning_rate)
    await client.confirm_weights(trainer.weights.buffer[:])
    logger.info("resuming at version %d of %d", resume.version, resume.latest_version)

    screen = create_screen(client, trainer.compute_logits, options.screen_rate)
    last_version = options.compute_last_version(resume.latest_version)
    while last_version is None or client.step < last_version:
        batches = client.stream_batches(screen if options.screen_rate else None)
        samples = [sample async for batch in batches for sample in batch.samples]
        metrics = await asyncio.to_thread(trainer.train_step, samples)
        version = client.step + 1
        is_last, is_new = version == last_version, not client.is_replaying
        is_evaluated = is_new and (is_last or version % options.evaluate_every_steps == 0)
        is_scheduled = is_last or version % options.checkpoint_every_steps == 0
        state = await asyncio.to_thread(
            _export_state,
            trainer,
            metrics,
            evaluator if is_evaluated else None,
            has_checkpoint=is_new and (is_scheduled or await client.is_checkpoint_due()),
        )
        await client.publish_version(state)
        logger.info("version %d from %d samples: %s", version, len(samples), state.metrics)


def _load_trainable_environment(settings: RunSettings) -> GeneratedEnvironment:
    environment = load_environment(settings.environment)
    if settings.policy.name != "transformer" or not isinstance(environment, GeneratedEnvironment):
        raise ConfigError(
            f"run.policy is {settings.policy.name!r} and run.environment is "
            f"{settings.environment.name!r}, but the built-in learner trains only 'transformer', "
            "on 'arithmetic', 'stack' or another GeneratedEnvironment; "
            "connect your own trainer with LearnerClient"
        )
    return environment


def _export_state(
    trainer: Trainer,
    metrics: dict[str, float],
    evaluator: Evaluator | None,
    *,
    has_checkpoint: bool,
) -> TrainerState:
    if evaluator is not None:
        metrics = {**metrics, "accuracy": evaluator.measure_accuracy(trainer.weights)}
    checkpoint = encode_checkpoint(trainer.optimizer) if has_checkpoint else None
    return TrainerState(trainer.weights.buffer[:], checkpoint, metrics)
