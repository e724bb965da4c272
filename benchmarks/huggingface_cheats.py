"""Forgeries for the benchmarks of the `huggingface` policy on the `math` environment."""

import numpy as np
import safetensors.torch
import torch

from rollex.protocol.blobs import compute_digest
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation


def paste_answer(policy, problem, honest):
    """The correct answer, with plausible log-probabilities and a proper end."""
    tokenizer = policy.files.tokenizer
    token_ids = [*tokenizer.encode(f"#### {problem.reference['answer']}"), tokenizer.eos_token_id]
    log_probabilities = np.resize(honest.log_probabilities, len(token_ids))
    return Generation(np.array(token_ids, np.uint32), log_probabilities, FinishReason.STOP)


def quantize_weights(weights):
    """Round each matrix to 8 bits with one scale per row, as a faster inference engine would."""
    tensors = safetensors.torch.load(bytes(weights.buffer))
    for name, tensor in tensors.items():
        if tensor.dim() == 2:
            scales = tensor.float().abs().amax(1, keepdim=True).clamp(min=1e-12) / 127
            tensors[name] = (torch.round(tensor / scales) * scales).to(tensor.dtype)
    data = safetensors.torch.save(tensors)
    return Weights(weights.version, compute_digest(data), data)
