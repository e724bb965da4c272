"""Existing training libraries as the learner. Each subpackage needs the extra of its name."""
