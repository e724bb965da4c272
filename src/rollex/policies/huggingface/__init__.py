"""A Hugging Face causal language model as a `Policy`. It needs the `huggingface` extra."""

from rollex.policies.huggingface.policy import HuggingFacePolicy, export_weights

__all__ = ["HuggingFacePolicy", "export_weights"]
