"""A TRL trainer on a tiny model. As a program, it records each step's samples and can be killed.

Usage: trl_trainer.py CONFIG OUTPUT_DIRECTORY MAX_STEPS [KILL_POINT [CHECKPOINT_EVERY_STEPS]]
"""

import json
import os
import signal
import sys
from pathlib import Path

from peft import LoraConfig
from transformers import AutoTokenizer, TrainerCallback

from rollex import connect_learner_sync
from rollex.integrations.trl import RollexGRPOTrainer, create_grpo_config


def create_trainer(
    client, output_directory, *, lora_rank=0, trainer_class=RollexGRPOTrainer, extras=(), **options
):
    defaults = {
        "output_dir": str(output_directory),
        "max_steps": 1,
        "learning_rate": 0.01,
        "lr_scheduler_type": "constant",
        "per_device_train_batch_size": 4,
        "logging_steps": 1,
        "disable_tqdm": True,
        "use_cpu": True,
        "bf16": False,
    }
    model_directory = client.settings.policy.options["model"]
    adapters = LoraConfig(r=lora_rank, target_modules="all-linear") if lora_rank else None
    return trainer_class(
        client,
        create_grpo_config(client.settings, **defaults | options),
        processing_class=AutoTokenizer.from_pretrained(
            model_directory, eos_token="end", pad_token="end"
        ),
        **{"peft_config": adapters} | dict(extras),
    )


class RecordingTrainer(RollexGRPOTrainer):
    def read_samples(self):
        samples = super().read_samples()
        ids = [sample.record.sample_id for sample in samples]
        path = Path(self.args.output_dir, f"samples-{self.accelerator.process_index}.jsonl")
        with path.open("a") as file:
            print(json.dumps([self.client.step, ids]), file=file)
        return samples

    def _save_rng_state(self, output_directory):
        super()._save_rng_state(output_directory)
        [callback] = (c for c in self.callback_handler.callbacks if type(c) is KillingCallback)
        callback.kill_at("checkpoint_written", self.state.global_step == 2)


class KillingCallback(TrainerCallback):
    """Kills the process before version 2 is published, or just after version 3 is."""

    def __init__(self, kill_point):
        self.kill_point = kill_point

    def evaluate_version(self, version, _weights):
        return {"accuracy": version / 10}

    def on_save(self, args, state, control, **_):
        self.kill_at("published", state.global_step == 3)

    def kill_at(self, kill_point, is_due):
        if is_due and kill_point == self.kill_point:
            os.kill(os.getpid(), signal.SIGKILL)


def main(config_path, output_directory, max_steps, kill_point=None, checkpoint_every_steps=1):
    callback = KillingCallback(kill_point)
    with connect_learner_sync(config_path) as client:
        create_trainer(
            client,
            output_directory,
            lora_rank=4,
            trainer_class=RecordingTrainer,
            extras={
                "callbacks": [callback],
                "evaluate_version": callback.evaluate_version,
                "checkpoint_every_steps": int(checkpoint_every_steps),
            },
            max_steps=int(max_steps),
            beta=0.02,
        ).train()


if __name__ == "__main__":
    main(*sys.argv[1:])
