"""Tiny seeded models for the `int8` policy."""

import json

import pytest
import tokenizers

from rollex.policies.int8 import Int8Policy
from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.model_file import MODEL_FILE_FORMAT, ModelFile, encode_model_file
from rollex.policies.int8.probe import compute_reference_digest
from rollex.policies.int8.tokenizer import TokenizerSpec

WORDS = ["end", *"abcdefghijklmnopqrstuvwxyz0123456789"]
CONFIG = {
    "model_type": "llama",
    "vocab_size": len(WORDS),
    "hidden_size": 64,
    "intermediate_size": 128,
    "num_hidden_layers": 2,
    "num_attention_heads": 1,
    "max_position_embeddings": 512,
    "tie_word_embeddings": False,
    "bos_token_id": 0,
    "eos_token_id": 0,
}


def create_tokenizer():
    vocabulary = {word: index for index, word in enumerate(WORDS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "a"))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    return tokenizer


def create_policy_file(stop_ids=(0,), **config):
    """It needs no `transformers`."""
    architecture = parse_architecture(CONFIG | config)
    spec = TokenizerSpec(create_tokenizer().to_str(), False, "", {}, [*stop_ids], [])
    digest = compute_reference_digest(architecture)
    return encode_model_file(ModelFile(MODEL_FILE_FORMAT, architecture, digest, spec, {}))


def create_policy(stop_ids=(0,), **config):
    return Int8Policy("absent", policy_file=create_policy_file(stop_ids, **config))


def write_model(directory, **config):
    directory.mkdir(exist_ok=True)
    create_tokenizer().save(str(directory / "tokenizer.json"))
    (directory / "config.json").write_text(json.dumps(CONFIG | config))
    settings = {"tokenizer_class": "PreTrainedTokenizerFast"}
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    return str(directory)


def write_seeded_model(directory, **config):
    """Also write the weights that a trainer starts from."""
    torch, transformers = map(pytest.importorskip, ("torch", "transformers"))
    write_model(directory, **config)
    torch.manual_seed(0)
    model_config = transformers.AutoConfig.from_pretrained(directory)
    transformers.AutoModelForCausalLM.from_config(model_config).save_pretrained(directory)
    return directory
