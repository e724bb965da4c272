"""train_huggingface.py on several ranks, with the model sharded by FSDP2.

    torchrun --nproc-per-node 2 examples/train_torchrun.py

Each rank reads and trains on its own share of every step. If one fails, torchrun stops them all,
and they resume together. `--checkpoint-dir` must be the same directory on every machine.
"""

import asyncio
import secrets

import torch
import torch.distributed as distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor
from train_huggingface import (
    Trainer,
    count_trained_tokens,
    delete_released_checkpoints,
    parse_arguments,
)

from rollex import Rank, TrainerState, connect_learner, create_screen

# Version 0 needs no checkpoint file, since every rank starts from the pretrained model.
PRETRAINED = b"pretrained"


class ShardedTrainer(Trainer):
    """Every rank must make the same calls, because each one communicates."""

    def load_model(self, options):
        model = super().load_model(options)
        self.mesh = init_device_mesh("cpu", (distributed.get_world_size(),))
        for module in model.modules():
            if type(module).__name__ in model._no_split_modules:
                fully_shard(module, mesh=self.mesh, reshard_after_forward=False)
        return fully_shard(model, mesh=self.mesh, reshard_after_forward=False)

    @torch.no_grad()
    def gather_parameters(self):
        """Ranks screen different numbers of samples, so those passes must not communicate."""
        self.model(torch.zeros(1, 1, dtype=torch.long))

    @torch.no_grad()
    def compute_screen_logits(self, samples):
        yield from map(self.compute_logits, samples)

    def train_step(self, samples):
        token_count = count_trained_tokens(samples)
        reward_sum = sum(sample.record.reward for sample in samples)
        totals = torch.tensor([token_count, reward_sum, len(samples)], dtype=torch.float64)
        pass_count = torch.tensor(len(samples))
        distributed.all_reduce(totals)
        distributed.all_reduce(pass_count, distributed.ReduceOp.MAX)
        token_count, reward_sum, sample_count = totals.tolist()
        # FSDP averages over the ranks, and needs equal pass counts. Extra passes weigh 0.
        for sample in samples:
            (-self.mesh.size() * self.compute_objective(sample)).backward()
        # A replayed step has no samples if they were all in a cell that is now abandoned.
        for _ in range(len(samples), max(1, int(pass_count))):
            (0 * self.model(torch.zeros(1, 1, dtype=torch.long)).logits.sum()).backward()
        self.apply_gradients(1 / max(1, token_count))
        return self.export_state({"reward": reward_sum / max(1, sample_count)})

    def prepare_tensor(self, tensor):
        """Return a copy, since this loop does not wait for the checkpoint before its update."""
        if not isinstance(tensor, DTensor):
            return tensor.clone()
        # With one rank, `full_tensor` returns the live tensor.
        return tensor.full_tensor() if self.mesh.size() > 1 else tensor.full_tensor().clone()

    def read_checkpoint(self, checkpoint):
        def shard_tensor(name, tensor):
            placements = self.model.get_parameter(name.split("/")[0]).placements
            return distribute_tensor(tensor, self.mesh, placements, src_data_rank=None)

        return {
            name: shard_tensor(name, tensor) if tensor.ndim else tensor
            for name, tensor in super().read_checkpoint(checkpoint).items()
        }


async def train_model(arguments):
    # The ranks of one launch share a new token. Those of an earlier launch are then fenced.
    token = [secrets.randbits(63)]
    distributed.broadcast_object_list(token)
    rank = Rank(distributed.get_rank(), distributed.get_world_size(), token[0])
    async with connect_learner(arguments.config) as client:
        trainer = ShardedTrainer(client.settings, arguments.learning_rate, arguments.checkpoint_dir)
        initial_state = TrainerState(trainer.policy.export_weights(trainer.model), PRETRAINED)
        resume = await client.open_session(
            lambda: trainer.add_accuracy(initial_state, 0, arguments), rank
        )
        weights = initial_state.weights
        if resume.checkpoint != PRETRAINED:
            weights = trainer.restore_weights(resume.checkpoint)
        if rank.index == 0:
            await client.confirm_weights(weights)
            await delete_released_checkpoints(client)
        screen = create_screen(client, trainer.compute_screen_logits)
        while client.step < arguments.until_version:
            await asyncio.to_thread(trainer.gather_parameters)
            samples = [
                sample async for batch in client.stream_batches(screen) for sample in batch.samples
            ]
            state = await asyncio.to_thread(trainer.train_step, samples)
            if rank.index == 0:
                next_version = client.step + 1
                state = await asyncio.to_thread(
                    trainer.add_accuracy, state, next_version, arguments
                )
            version = await client.publish_version(state)
            print(f"rank {rank.index}: version {version} from {len(samples)} samples", flush=True)
            if rank.index == 0:
                await delete_released_checkpoints(client)
        if rank.index == 0:
            await client.wait_for_checkpoint()
            await delete_released_checkpoints(client)


if __name__ == "__main__":
    distributed.init_process_group("gloo")
    asyncio.run(train_model(parse_arguments(__doc__)))
    distributed.destroy_process_group()
