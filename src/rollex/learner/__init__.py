"""The learner: the public `LearnerClient`, and a built-in GRPO trainer on top of it."""
