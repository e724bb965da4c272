"""TRL's `GRPOTrainer` as the learner. See docs/reference/trl.md."""

from rollex.integrations.trl.config import create_grpo_config
from rollex.integrations.trl.trainer import RollexGRPOTrainer

__all__ = ["RollexGRPOTrainer", "create_grpo_config"]
