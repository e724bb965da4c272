"""Compare the int8 engine on a CPU with the `huggingface` policy and with llama.cpp's Q8_0.

The engines take turns, each in a new process on the cores that this one may use. Both policies are
measured through their decoder and their audit, including the sampler. llama.cpp computes logits
only, on random Q8_0 weights of the same shape. `--model` is a model's directory. With `--shape`,
only its tokenizer is used, and the weights are random.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

SHAPE_KEYS = (
    "hidden_size",
    "intermediate_size",
    "num_attention_heads",
    "num_key_value_heads",
    "vocab_size",
    "tie_word_embeddings",
)
# Those of Qwen2.5, which has 28 layers at both sizes.
SHAPES = {"1.5B": (1536, 8960, 12, 2, 151_936, True), "7B": (3584, 18_944, 28, 4, 152_064, False)}
# What keeps PyTorch's libraries to AVX2.
AVX2_VARIABLES = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "MKL_ENABLE_INSTRUCTIONS": "AVX2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
}
STEP_COUNT = 24
AUDITED_TOKEN_COUNT = 256
THREAD_COUNT = len(os.sched_getaffinity(0))


def list_parameters(config):
    """Yield each parameter's name in `transformers`, its name in llama.cpp and its shape."""
    hidden, intermediate = config["hidden_size"], config["intermediate_size"]
    kv_size = hidden // config["num_attention_heads"] * config["num_key_value_heads"]
    yield "model.embed_tokens", "token_embd", (config["vocab_size"], hidden)
    yield "model.norm", "output_norm", (hidden,)
    if not config["tie_word_embeddings"]:
        yield "lm_head", "output", (config["vocab_size"], hidden)
    for layer in range(config["num_hidden_layers"]):
        for name, llama_name, shape in [
            ("input_layernorm", "attn_norm", (hidden,)),
            ("self_attn.q_proj", "attn_q", (hidden, hidden)),
            ("self_attn.k_proj", "attn_k", (kv_size, hidden)),
            ("self_attn.v_proj", "attn_v", (kv_size, hidden)),
            ("self_attn.o_proj", "attn_output", (hidden, hidden)),
            ("post_attention_layernorm", "ffn_norm", (hidden,)),
            ("mlp.gate_proj", "ffn_gate", (intermediate, hidden)),
            ("mlp.up_proj", "ffn_up", (intermediate, hidden)),
            ("mlp.down_proj", "ffn_down", (hidden, intermediate)),
        ]:
            yield f"model.layers.{layer}.{name}", f"blk.{layer}.{llama_name}", shape


def write_models(arguments, directory):
    import safetensors.torch
    import torch

    from rollex.policies.int8.architecture import parse_architecture
    from rollex.policies.int8.export import quantize_parameters
    from rollex.policies.int8.tensors import create_seeded_file

    for path in arguments.model.glob("*.json"):
        shutil.copyfile(path, directory / path.name)
    config = json.loads((directory / "config.json").read_text())
    if arguments.shape:
        config |= dict(zip(SHAPE_KEYS, SHAPES[arguments.shape], strict=True))
        config |= {"num_hidden_layers": 28, "head_dim": 128}
        (directory / "config.json").write_text(json.dumps(config))
        (directory / "int8.bin").write_bytes(create_seeded_file(parse_architecture(config)))
        if not arguments.huggingface_python:
            return
        state = {
            f"{name}.weight": torch.empty(shape, dtype=torch.bfloat16).uniform_(-0.03, 0.03)
            + (len(shape) == 1)
            for name, _, shape in list_parameters(config)
        }
    else:
        state = safetensors.torch.load_file(arguments.model / "model.safetensors")
        data = quantize_parameters(parse_architecture(config), state.__getitem__)
        (directory / "int8.bin").write_bytes(data)
    safetensors.torch.save_file(state, directory / "huggingface.bin")


def write_random_gguf(config, path):
    import gguf
    from gguf_files import Q8_0, write_gguf

    blocks = gguf.quantize(np.random.default_rng(0).normal(0, 0.02, (9973, 32)).astype("f"), Q8_0)

    def create_tensor(shape):
        if len(shape) == 1:
            return np.ones(shape, np.float32)
        return np.resize(blocks, (shape[0], shape[1] // 32 * 34))

    tensors = (
        (f"{name}.weight", create_tensor(shape)) for _, name, shape in list_parameters(config)
    )
    constants = {"max_position_embeddings": 8192, "rms_norm_eps": 1e-5}
    write_gguf(path, config | constants, 10_000.0, tensors)


def measure_seconds(function, *arguments):
    started_at = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - started_at


class PolicyRunner:
    def __init__(self, engine, directory, instruction_set):
        from rollex.protocol.manifests import Weights
        from rollex.protocol.run import SamplingParameters

        self.sampling = SamplingParameters(max_tokens=AUDITED_TOKEN_COUNT, temperature=0.8)
        # Like a worker's, the mapping is shared and read-only.
        buffer = memoryview(np.memmap(directory / f"{engine}.bin", mode="r"))
        self.weights = Weights(1, bytes(32), buffer)
        if engine == "huggingface":
            import torch

            from rollex.policies.huggingface import HuggingFacePolicy

            torch.set_num_threads(THREAD_COUNT)
            self.weights = Weights(1, bytes(32), bytes(buffer))
            self.policy = HuggingFacePolicy(str(directory), use_chat_template=False)
            return
        from rollex.policies.int8.cpu.devices import INSTRUCTION_SET_VARIABLE
        from rollex.policies.int8.policy import Int8Policy
        from rollex.policies.interface import EngineOptions

        if instruction_set:
            os.environ[INSTRUCTION_SET_VARIABLE] = instruction_set
        self.policy = Int8Policy(str(directory), use_chat_template=False)
        options = EngineOptions(device="cpu", thread_count=THREAD_COUNT, batch_size=64)
        self.policy.start_engine(options, self.sampling)

    def create_request(self, index, length):
        """A model continues these counts, so no sequence ends early."""
        from rollex.policies.interface import GenerationRequest

        text = " ".join(map(str, range(100 + 10 * index, 2000)))[:length]
        assert abs(len(self.policy.encode_prompt(text)) - length) < 3
        return GenerationRequest(text, index, self.sampling)

    def measure_decode(self, batch_size, length):
        decoder = self.policy.create_decoder()
        decoder.load_weights(self.weights)
        for index in range(batch_size):
            decoder.add_sequence(index, self.create_request(index, length))
            # The first sequences wait until the prompts of the others are in the cache.
            if hasattr(decoder, "limit_sequence"):
                decoder.limit_sequence(index, 1, None)
        while not all(map(decoder.count_tokens, range(batch_size))):
            decoder.decode_step()
        for index in range(batch_size * hasattr(decoder, "limit_sequence")):
            decoder.limit_sequence(index, AUDITED_TOKEN_COUNT, None)
        running_ids, rates = set(range(batch_size)), []
        for _ in range(STEP_COUNT):
            started_at = time.perf_counter()
            ended_ids = decoder.decode_step().keys()
            rates.append(len(running_ids) / (time.perf_counter() - started_at))
            running_ids -= ended_ids
        for index in running_ids:
            decoder.remove_sequence(index)
        return statistics.median(rates)

    def measure_audit(self, length):
        requests = [self.create_request(0, length)]
        generations = self.policy.generate_tokens(self.weights, requests)
        started_at = time.perf_counter()
        (comparison,) = self.policy.verify_tokens(self.weights, requests, generations)
        duration_s = time.perf_counter() - started_at
        assert comparison.agreement == "match", comparison
        return (length + len(generations[0].token_ids)) / duration_s


class LlamaRunner:
    """It reports the better of the rates with and without flash attention."""

    def __init__(self, directory):
        import llama_cpp

        self.api, path = llama_cpp, directory / "model.gguf"
        if not path.exists():
            write_random_gguf(json.loads((directory / "config.json").read_text()), path)
        llama_cpp.llama_backend_init()
        parameters = llama_cpp.llama_model_default_params()
        self.model = llama_cpp.llama_model_load_from_file(bytes(path), parameters)
        self.batch = llama_cpp.llama_batch_init(4096, 0, 1)

    def create_contexts(self, batch_size, length):
        for uses_flash_attention in (0, 1):
            parameters = self.api.llama_context_default_params()
            parameters.n_ctx, parameters.n_seq_max = batch_size * length, batch_size
            parameters.n_threads = parameters.n_threads_batch = THREAD_COUNT
            parameters.n_batch, parameters.flash_attn_type = 4096, uses_flash_attention
            parameters.kv_unified = False
            context = self.api.llama_init_from_model(self.model, parameters)
            yield context
            self.api.llama_free(context)

    def compute_rows(self, context, rows, output_count):
        batch = self.batch
        batch.n_tokens = len(rows)
        for index, (sequence, position) in enumerate(rows):
            batch.token[index], batch.pos[index] = 100 + sequence + position, position
            batch.n_seq_id[index], batch.seq_id[index][0] = 1, sequence
            batch.logits[index] = index >= len(rows) - output_count
        assert self.api.llama_decode(context, batch) == 0
        self.api.llama_synchronize(context)

    def measure_decode(self, batch_size, length):
        durations = []
        for context in self.create_contexts(batch_size, length + STEP_COUNT):
            self.compute_rows(context, [(0, position) for position in range(length)], 1)
            for index in range(1, batch_size):
                self.api.llama_memory_seq_cp(self.api.llama_get_memory(context), 0, index, -1, -1)
            steps = [[(i, length + step) for i in range(batch_size)] for step in range(STEP_COUNT)]
            seconds = [measure_seconds(self.compute_rows, context, s, batch_size) for s in steps]
            durations.append(statistics.median(seconds))
        return batch_size / min(durations)

    def measure_audit(self, length, output_count=AUDITED_TOKEN_COUNT):
        rows = [(0, position) for position in range(length + output_count)]
        return len(rows) / min(
            measure_seconds(self.compute_rows, context, rows, output_count)
            for context in self.create_contexts(1, len(rows))
        )


def run_engine(engine, directory, instruction_set, *cases):
    directory = Path(directory)
    if engine == "llama.cpp":
        runner = LlamaRunner(directory)
    else:
        runner = PolicyRunner(engine, directory, instruction_set)
    rates = []
    for kind, *sizes in (case.split(":") for case in cases):
        rates.append(getattr(runner, f"measure_{kind}")(*map(int, sizes)))
    print(json.dumps(rates))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--shape", choices=SHAPES)
    parser.add_argument("--instruction-set", default="")
    parser.add_argument("--huggingface-python", help="an interpreter that has rollex 0.6.0")
    parser.add_argument("--llama-python", help="an interpreter that has llama-cpp-python and gguf")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("cases", nargs="+", help="decode:BATCH_SIZE:CONTEXT or audit:CONTEXT")
    arguments = parser.parse_args()
    interpreters = {
        "int8": sys.executable,
        "huggingface": arguments.huggingface_python,
        "llama.cpp": arguments.llama_python,
    }
    rates = {engine: [] for engine, interpreter in interpreters.items() if interpreter}
    variables = AVX2_VARIABLES if arguments.instruction_set in ("avx2", "avx-vnni") else {}
    with tempfile.TemporaryDirectory() as directory:
        write_models(arguments, Path(directory))
        for engine in [*rates] * arguments.repeat_count:
            command = [interpreters[engine], __file__, "--engine", engine, directory]
            command += [arguments.instruction_set, *arguments.cases]
            result = subprocess.run(command, capture_output=True, env=os.environ | variables)
            if result.returncode:
                sys.exit(result.stderr.decode()[-3000:])
            rates[engine].append(json.loads(result.stdout.splitlines()[-1]))
    for index, case in enumerate(arguments.cases):
        runs = {engine: sorted(round(run[index], 1) for run in rates[engine]) for engine in rates}
        print(case, *(f"{engine} {'/'.join(f'{x:.4g}' for x in runs[engine])}" for engine in runs))


if __name__ == "__main__":
    run_engine(*sys.argv[2:]) if sys.argv[1:2] == ["--engine"] else main()
