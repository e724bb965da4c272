"""TRL's GRPOTrainer with LoRA and a KL penalty, as the learner. Run it again to resume.

python examples/train_trl.py
torchrun --nproc-per-node 2 examples/train_trl.py
"""

import torch
from peft import LoraConfig
from train_huggingface import Evaluator, parse_arguments

from rollex import TrainerState, connect_learner_sync, exit_on_error
from rollex.integrations.trl import RollexGRPOTrainer, create_grpo_config


def train_model(arguments):
    with connect_learner_sync(arguments.config) as client:
        config = create_grpo_config(
            client.settings,
            output_dir=str(arguments.checkpoint_dir),
            max_steps=arguments.until_version,
            learning_rate=arguments.learning_rate,
            lr_scheduler_type="constant",
            beta=0.01,
            per_device_train_batch_size=8,
            logging_steps=1,
            # Or "tensorboard", "wandb" and any other logger of `transformers`.
            report_to="none",
            disable_tqdm=True,
            use_cpu=not torch.cuda.is_available(),
            bf16=torch.cuda.is_available(),
            gradient_checkpointing=False,
        )
        evaluator = Evaluator(client.settings)

        def measure_accuracy(version, weights):
            return evaluator.add_accuracy(TrainerState(weights), version, arguments).metrics

        adapters = LoraConfig(r=16, lora_alpha=32, target_modules="all-linear")
        RollexGRPOTrainer(
            client, config, peft_config=adapters, evaluate_version=measure_accuracy
        ).train()


if __name__ == "__main__":
    with exit_on_error():
        train_model(parse_arguments(__doc__, learning_rate=2e-4))
