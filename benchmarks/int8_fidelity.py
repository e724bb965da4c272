"""Measure the KL divergence from a float32 model to the int8 engine, bfloat16 and llama.cpp's Q8_0.

The tokens are sampled from the float32 model. It needs `llama-cpp-python` and `gguf`, and a model
of the Llama architecture without scaled RoPE.
"""

import argparse
import json
import tempfile
from pathlib import Path

import gguf
import llama_cpp
import numpy as np
import torch
import transformers
from gguf_files import Q8_0, write_gguf

from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.backend import PAGE_SIZE, Chunk, create_step
from rollex.policies.int8.cpu import CpuBackend
from rollex.policies.int8.export import export_model
from rollex.policies.int8.fidelity import PROBE_PROMPTS
from rollex.protocol.manifests import Weights

TEMPERATURE = 0.8


def iterate_gguf_tensors(model):
    config = model.config
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for key, parameter in model.named_parameters():
        name, values = names.get_name(key, (".weight",)), parameter.detach().numpy()
        if "q_proj" in key or "k_proj" in key:
            # llama.cpp rotates adjacent pairs of a head.
            halves = values.reshape(-1, 2, config.head_dim // 2, config.hidden_size)
            values = halves.swapaxes(1, 2).reshape(values.shape)
        yield name, values if values.ndim == 1 else gguf.quantize(values, Q8_0)


def create_llama_engine(path, length):
    llama_cpp.llama_backend_init()
    model = llama_cpp.llama_model_load_from_file(
        bytes(path), llama_cpp.llama_model_default_params()
    )
    parameters = llama_cpp.llama_context_default_params()
    parameters.n_ctx = parameters.n_batch = length
    parameters.n_threads = parameters.n_threads_batch = torch.get_num_threads()
    vocabulary_size = llama_cpp.llama_vocab_n_tokens(llama_cpp.llama_model_get_vocab(model))
    batch = llama_cpp.llama_batch_init(length, 0, 1)

    def compute_logits(token_ids):
        context = llama_cpp.llama_init_from_model(model, parameters)
        batch.n_tokens = len(token_ids)
        for index, token_id in enumerate(token_ids):
            batch.token[index], batch.pos[index], batch.logits[index] = token_id, index, True
            batch.n_seq_id[index], batch.seq_id[index][0] = 1, 0
        assert llama_cpp.llama_decode(context, batch) == 0
        shape = len(token_ids), vocabulary_size
        logits = np.ctypeslib.as_array(llama_cpp.llama_get_logits(context), shape).copy()
        llama_cpp.llama_free(context)
        return logits

    return compute_logits


def create_int8_engine(model, config, length):
    architecture, pages = parse_architecture(config), range(length // PAGE_SIZE + 1)
    backend = CpuBackend(architecture, len(pages), torch.get_num_threads())
    backend.load_weights(Weights(0, b"", export_model(architecture, model)))
    return lambda ids: backend.compute_logits(create_step([Chunk(ids, 0, pages, len(ids))]))


def sample_sequences(model, tokenizer, count, token_count):
    prompts = [[{"role": "user", "content": text}] for text in (PROBE_PROMPTS * count)[:count]]
    inputs = tokenizer.apply_chat_template(
        prompts, add_generation_prompt=True, padding=True, return_tensors="pt"
    )
    torch.manual_seed(0)
    lengths = {"min_new_tokens": token_count, "max_new_tokens": token_count}
    outputs = model.generate(**inputs, do_sample=True, temperature=TEMPERATURE, top_k=0, **lengths)
    padding_counts = (inputs["attention_mask"] == 0).sum(-1)
    return [ids[start:].tolist() for ids, start in zip(outputs, padding_counts, strict=True)]


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a model's directory")
    parser.add_argument("--sequences", type=int, default=16)
    parser.add_argument("--tokens", type=int, default=160)
    arguments = parser.parse_args()
    model, rounded = (
        transformers.AutoModelForCausalLM.from_pretrained(arguments.model, dtype=dtype)
        for dtype in (torch.float32, torch.bfloat16)
    )
    tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model, padding_side="left")
    sequences = sample_sequences(model, tokenizer, arguments.sequences, arguments.tokens)
    length = max(map(len, sequences))
    config = json.loads((arguments.model / "config.json").read_text())

    def normalize_logits(logits):
        return (torch.as_tensor(logits[-arguments.tokens :]).float() / TEMPERATURE).log_softmax(-1)

    with tempfile.TemporaryDirectory() as directory:
        path, rope_theta = (
            Path(directory) / "model.gguf",
            model.config.rope_parameters["rope_theta"],
        )
        write_gguf(path, model.config.to_dict(), rope_theta, iterate_gguf_tensors(model))
        expected = [
            normalize_logits(model(torch.tensor([ids[:-1]])).logits[0]) for ids in sequences
        ]
        # llama.cpp goes first, since it crashes once another library has reset its AMX registers.
        engines = {
            "Q8_0": create_llama_engine(path, length),
            "int8": create_int8_engine(model, config, length),
            "bfloat16": lambda ids: rounded(torch.tensor([ids])).logits[0],
        }
        for name, compute_logits in engines.items():
            values = [
                (rows.exp() * (rows - normalize_logits(compute_logits(ids[:-1])))).sum(-1).mean()
                for ids, rows in zip(sequences, expected, strict=True)
            ]
            error = np.std(values, ddof=1) / np.sqrt(len(values))
            print(f"{name}: {np.mean(values):.5f} ± {error:.5f} nats per token", flush=True)


if __name__ == "__main__":
    main()
