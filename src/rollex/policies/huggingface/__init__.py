"""A Hugging Face causal language model as a `Policy`. It needs the `huggingface` extra."""

from rollex.policies.huggingface.export import export_weights
from rollex.policies.huggingface.policy import HuggingFacePolicy

__all__ = ["HuggingFacePolicy", "export_weights"]
