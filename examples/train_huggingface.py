"""GRPO in PyTorch on a run whose policy is `int8` or `huggingface`. Run it again to resume."""

import argparse
import asyncio
import os
from functools import partial
from pathlib import Path

import safetensors.torch
import torch
from msgspec.structs import replace
from transformers import AutoModelForCausalLM

from rollex import (
    TrainerState,
    Weights,
    compute_digest,
    compute_importance_weights,
    connect_learner,
    create_checkpoint_path,
    create_screen,
    delete_checkpoints,
    exit_on_error,
    finish_checkpoint,
    verify_checkpoint,
)
from rollex.environments import load_environment
from rollex.execution.engine import Engine
from rollex.execution.episodes import build_request, generate_episodes
from rollex.policies import load_policy
from rollex.policies.huggingface import export_weights

EVALUATION_INTERVAL = 10
CHECKPOINT_FILE_NAME = "state.safetensors"


class Evaluator:
    def __init__(self, settings):
        self.settings = settings
        self.policy = load_policy(settings.policy)

    def add_accuracy(self, state, version, arguments):
        """Add the mean score of greedy answers to the held-out problems, if it is due."""
        is_due = version % EVALUATION_INTERVAL == 0 or version == arguments.until_version
        if not (is_due and arguments.held_out):
            return state
        spec = self.settings.environment
        options = spec.options | {"path": arguments.held_out, "sha256": None}
        environment = load_environment(replace(spec, options=options))
        problems = environment.load_problems()
        greedy = replace(self.settings.sampling, top_p=1e-9)
        generations = generate_episodes(
            self.policy,
            Weights(version, compute_digest(state.weights), state.weights),
            problems,
            [build_request(problem, 0, greedy) for problem in problems],
        )
        engine = Engine(self.policy, environment, greedy)
        scores = map(engine.score_own_generation, problems, generations)
        accuracy = sum(score.value for score in scores) / len(problems)
        return replace(state, metrics={**state.metrics, "accuracy": accuracy})


class Trainer(Evaluator):
    def __init__(self, settings, learning_rate, checkpoint_directory):
        super().__init__(settings)
        self.model = self.load_model(settings.policy.options)
        self.optimizer = torch.optim.Adam(self.model.parameters(), learning_rate)
        self.directory = checkpoint_directory
        # By sample ID, with their autograd graphs: the screen's forward pass also serves the loss.
        self.screened_logits = {}

    def load_model(self, options):
        return AutoModelForCausalLM.from_pretrained(
            options["model"],
            revision=options.get("revision"),
            use_safetensors=True,
            # A later conversion would keep constants rounded, such as Gemma's embedding scale.
            dtype=torch.float32,
        )

    def compute_logits(self, sample):
        # Train on the sampled IDs: decoding and encoding again could change them.
        prompt_ids = self.policy.encode_prompt(sample.problem.prompt)
        sequence = sample.build_sequence(prompt_ids, applies_loss_mask=True)
        inputs = torch.tensor(sequence.input_ids)[None]
        return self.model(inputs, logits_to_keep=sample.completion_length).logits[0]

    def compute_screen_logits(self, samples):
        self.screened_logits.clear()
        self.screened_logits |= {s.record.sample_id: self.compute_logits(s) for s in samples}
        return self.screened_logits.values()

    def accumulate_gradients(self, samples):
        """Return the loss, summed over tokens."""
        total_loss = 0.0
        for sample in (sample for sample in samples if sample.advantage):
            loss = -self.compute_objective(sample)
            loss.backward()
            total_loss += loss.item()
        return total_loss

    def compute_objective(self, sample):
        # The screen skips replayed samples, and most that a verifier has re-executed.
        if (logits := self.screened_logits.pop(sample.record.sample_id, None)) is None:
            logits = self.compute_logits(sample)
        sequence = sample.build_sequence([], applies_loss_mask=True)
        completion = torch.tensor(sequence.target_ids)
        logits = logits[-len(completion) :] / sample.record.sampling.temperature
        current = logits.log_softmax(-1).gather(1, completion[:, None])[:, 0]
        # Workers are up to max_lag versions behind, and round differently. A step has one update,
        # so PPO's ratio is 1 and needs no clipping.
        weights = compute_importance_weights(current, sequence.log_probabilities)
        # The mask leaves out the outputs of tools.
        return (weights * current)[sequence.loss_mask].sum() * sample.advantage

    def finish_step(self, samples, total_loss):
        # A replayed step has no samples if they were all in a cell that is now abandoned.
        token_count = max(1, count_trained_tokens(samples))
        self.apply_gradients(1 / token_count)
        reward = sum(sample.record.reward for sample in samples) / max(1, len(samples))
        return self.export_state({"loss": total_loss / token_count, "reward": reward})

    def apply_gradients(self, scale):
        self.screened_logits.clear()
        for parameter in self.model.parameters():
            if parameter.grad is not None:
                parameter.grad *= scale
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0, error_if_nonfinite=True)
        self.optimizer.step()
        self.optimizer.zero_grad()

    def export_state(self, metrics):
        tensors = {
            f"{name}/{key}": tensor.detach()
            for name, parameter in self.model.named_parameters()
            for key, tensor in {"value": parameter, **self.optimizer.state[parameter]}.items()
        }
        # The order of a loaded state differs between processes, and all ranks must gather alike.
        tensors = {name: self.prepare_tensor(tensor) for name, tensor in sorted(tensors.items())}
        # The client calls this function after publishing, while the next step runs.
        checkpoint = partial(self.save_checkpoint, tensors)
        return TrainerState(self.policy.export_weights(self.model), checkpoint, metrics)

    def prepare_tensor(self, tensor):
        """The checkpoint is written from the live tensors, so the next update must wait for it."""
        return tensor.contiguous()

    def save_checkpoint(self, tensors):
        with create_checkpoint_path(self.directory) as path:
            # In a directory, so that a crash does not leave the temporary file of `save_file`.
            path.mkdir()
            safetensors.torch.save_file(tensors, path / CHECKPOINT_FILE_NAME)
            return finish_checkpoint(path)

    def read_checkpoint(self, checkpoint):
        path = verify_checkpoint(checkpoint)
        # In release 0.6.0, the checkpoint was the file itself.
        file_path = path / CHECKPOINT_FILE_NAME if path.is_dir() else path
        return safetensors.torch.load(file_path.read_bytes())

    def load_checkpoint(self, checkpoint):
        for full_name, tensor in self.read_checkpoint(checkpoint).items():
            name, key = full_name.split("/")
            parameter = self.model.get_parameter(name)
            if key == "value":
                parameter.detach().copy_(tensor)
            else:
                self.optimizer.state[parameter][key] = tensor.clone()

    def restore_weights(self, checkpoint):
        """Load `checkpoint`, and return the weights that the run must have published with it."""
        self.load_checkpoint(checkpoint)
        if Path(checkpoint.uri).is_file():
            # Release 0.6.0 rounded to nearest.
            return export_weights(self.model, use_dither=False)
        return self.policy.export_weights(self.model)


def count_trained_tokens(samples):
    return sum(s.record.token_count - s.record.context_token_count for s in samples)


async def train_model(arguments):
    async with connect_learner(arguments.config) as client:
        trainer = Trainer(client.settings, arguments.learning_rate, arguments.checkpoint_dir)
        resume = await client.open_session(
            lambda: trainer.add_accuracy(trainer.export_state({}), 0, arguments)
        )
        await client.confirm_weights(
            await asyncio.to_thread(trainer.restore_weights, resume.checkpoint)
        )
        await delete_released_checkpoints(client)
        screen = create_screen(client, trainer.compute_screen_logits)
        while client.step < arguments.until_version:
            samples, loss = [], 0.0
            # A batch's activations stay in memory from the screen until its backward passes.
            async for batch in client.stream_batches(screen, seal_size=client.settings.group_size):
                samples += batch.samples
                loss += await asyncio.to_thread(trainer.accumulate_gradients, batch.samples)
            # The optimizer changes the tensors that the checkpoint function reads.
            await client.wait_for_checkpoint()
            state = await asyncio.to_thread(trainer.finish_step, samples, loss)
            state = await asyncio.to_thread(trainer.add_accuracy, state, client.step + 1, arguments)
            print("version", await client.publish_version(state), state.metrics, flush=True)
            await delete_released_checkpoints(client)
        await client.wait_for_checkpoint()
        await delete_released_checkpoints(client)


async def delete_released_checkpoints(client):
    delete_checkpoints(await client.list_released_checkpoints())


def parse_arguments(description, learning_rate=1e-6):
    parser = argparse.ArgumentParser(description=description)
    config_path = os.environ.get("ROLLEX_CONFIG", "rollex-data")
    parser.add_argument("--config", default=config_path, help="rollex.toml or its directory")
    parser.add_argument("--held-out", help="a file of problems on which to measure accuracy")
    parser.add_argument("--checkpoint-dir", type=Path, default=Path("checkpoints"))
    parser.add_argument("--until-version", type=int, default=5)
    parser.add_argument("--learning-rate", type=float, default=learning_rate)
    return parser.parse_args()


if __name__ == "__main__":
    with exit_on_error():
        asyncio.run(train_model(parse_arguments(__doc__)))
