"""The bfloat16 engines with which cuda_backend.py compares the int8 backend.

Each `prepare_step` returns a function that computes one step and returns the sampled tokens on
the host. The weights and the cached context are random.
"""

import torch
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel


def draw_tensor(*shape):
    return torch.randn(shape, dtype=torch.bfloat16, device="cuda").mul_(0.02)


def sample_logits(logits):
    scaled = logits.float() / 0.8
    return (scaled - torch.empty_like(scaled).exponential_().log()).argmax(-1)


class TransformersEngine:
    """`transformers` as most programs use it: eager, with SDPA and a dynamic cache."""

    def __init__(self, config):
        from transformers import AutoModelForCausalLM, Qwen2Config

        self.config = config
        with torch.device("cuda"):
            self.model = AutoModelForCausalLM.from_config(
                Qwen2Config(**config), dtype=torch.bfloat16
            ).eval()

    def prepare_step(self, sequence_count, row_count, length):
        from transformers import DynamicCache

        config, cache = self.config, DynamicCache()
        head_size = config["hidden_size"] // config["num_attention_heads"]
        shape = sequence_count, config["num_key_value_heads"], length - row_count, head_size
        for layer in range(config["num_hidden_layers"]):
            cache.update(draw_tensor(*shape), draw_tensor(*shape), layer)
        contexts = [(layer.keys, layer.values) for layer in cache.layers]
        token_ids = torch.randint(config["vocab_size"], (sequence_count, row_count))

        def run_step():
            for layer, context in zip(cache.layers, contexts, strict=True):
                layer.keys, layer.values = context
            return sample_logits(self.model(token_ids.cuda(), past_key_values=cache).logits).cpu()

        return run_step


def add_and_normalize(residual, update, gain):
    residual = residual + update
    return residual, functional.rms_norm(residual, gain.shape, gain)


def rotate_heads(heads, rope, head_count):
    kv_head_count = (heads.shape[2] - head_count) // 2
    first, second = heads[:, :, :-kv_head_count].chunk(2, -1)
    cosine, sine = rope[:, :, None]
    rotated = torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1)
    return rotated[:, :, :head_count].contiguous(), torch.stack(
        [rotated[:, :, head_count:], heads[:, :, -kv_head_count:]]
    )


def apply_gate(product):
    gate, up = product.chunk(2, -1)
    return functional.silu(gate) * up


class GraphEngine:
    """Approximates a serving engine, with the whole step in one CUDA graph.

    It has merged cuBLAS projections, element-wise operations fused by `torch.compile`, a static
    contiguous cache, and the faster of FlashAttention and cuDNN's attention.
    """

    def __init__(self, config):
        self.config = config
        width, inner_width = config["hidden_size"], config["intermediate_size"]
        self.head_size = width // config["num_attention_heads"]
        qkv_width = width + 2 * config["num_key_value_heads"] * self.head_size
        shapes = (qkv_width, width), (width, width), (2 * inner_width, width), (width, inner_width)
        self.layers = [
            [draw_tensor(*shape) for shape in shapes] for _ in range(config["num_hidden_layers"])
        ]
        self.embedding, self.head = (draw_tensor(config["vocab_size"], width) for _ in range(2))
        self.gain, self.bias = draw_tensor(width) + 1, draw_tensor(qkv_width)
        torch._dynamo.config.recompile_limit = 64
        self.functions = [
            torch.compile(function, dynamic=False)
            for function in (add_and_normalize, rotate_heads, apply_gate, sample_logits)
        ]

    def compute_tokens(self, token_ids, caches, rope):
        normalize, rotate, gate, sample = self.functions
        head_count, row_count = self.config["num_attention_heads"], token_ids.shape[1]
        residual = self.embedding[token_ids]
        update = torch.zeros_like(residual)
        for (qkv, output, gate_up, down), cache in zip(self.layers, caches, strict=True):
            residual, rows = normalize(residual, update, self.gain)
            heads = functional.linear(rows, qkv, self.bias).unflatten(-1, (-1, self.head_size))
            queries, cache[:, :, -row_count:] = rotate(heads, rope, head_count)
            mixed = functional.scaled_dot_product_attention(
                queries.transpose(1, 2),
                *cache.transpose(2, 3),
                is_causal=row_count > 1,
                enable_gqa=True,
            )
            update = mixed.transpose(1, 2).flatten(2) @ output.T
            residual, rows = normalize(residual, update, self.gain)
            update = gate(rows @ gate_up.T) @ down.T
        return sample(normalize(residual, update, self.gain)[1] @ self.head.T)

    def prepare_step(self, sequence_count, row_count, length):
        import triton.testing

        config = self.config
        shape = 2, sequence_count, length, config["num_key_value_heads"], self.head_size
        caches = [draw_tensor(*shape) for _ in self.layers]
        host_token_ids = torch.randint(config["vocab_size"], (sequence_count, row_count))
        inputs = host_token_ids.cuda(), caches, draw_tensor(2, row_count, self.head_size // 2)
        candidates = []
        for backend in SDPBackend.FLASH_ATTENTION, SDPBackend.CUDNN_ATTENTION:
            with sdpa_kernel(backend):
                try:
                    self.compute_tokens(*inputs)
                except RuntimeError as error:
                    print(f"{backend.name} is unavailable: {error}")
                    continue
                with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
                    result = self.compute_tokens(*inputs)
            candidates.append((triton.testing.do_bench(graph.replay), graph, result))
        _, graph, result = min(candidates, key=lambda candidate: candidate[0])

        def run_step():
            inputs[0].copy_(host_token_ids)
            graph.replay()
            return result.cpu()

        return run_step
