"""A prompt has the token IDs that `AutoTokenizer` gives."""

import json

import pytest

from rollex.protocol.errors import RollexError
from rollex.protocol.prompts import decode_conversation, encode_conversation, parse_messages
from tests.unit.policies.test_huggingface import CONFIG, huggingface, tokenizers

transformers = pytest.importorskip("transformers")

TEMPLATE = (
    "{{ bos_token }}{{ sep_token }}{{ turn_token }}<turn>{% for m in messages %}{{ m.content }}"
    "{% if 'tool_calls' in m %}{{ m.tool_calls | tojson }}{% endif %}{{ m.name }}{% endfor %}"
    "{% if enable_thinking is false %}direct{% endif %}"
)
OLD_STYLE_TOKEN = {"__type": "AddedToken", "content": "<s>", "normalized": False}
# The keys of tokenizer_config.json, and the other files.
LAYOUTS = {
    "token map": ({}, {"special_tokens_map.json": {"bos_token": "<s>"}}),
    "added_tokens.json": ({}, {"added_tokens.json": {"<turn>": 257}}),
    "added_tokens_decoder": ({"added_tokens_decoder": {"257": {"content": "<turn>"}}}, {}),
    "sep_token": ({"sep_token": "<s>"}, {}),
    "own token name": ({"extra_special_tokens": {"turn_token": "<s>"}}, {}),
    "typed token": ({"bos_token": OLD_STYLE_TOKEN}, {}),
    "class with its own rules": (
        {"tokenizer_class": "GPT2Tokenizer", "add_prefix_space": True},
        {},
    ),
}


def write_model(directory, settings, other_files, **config):
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {character: index for index, character in enumerate(alphabet)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.add_special_tokens(["<s>"])
    tokenizer.save(str(directory / "tokenizer.json"))
    defaults = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": TEMPLATE}
    files = {
        "config.json": CONFIG | {"model_type": "llama", "vocab_size": 300} | config,
        "tokenizer_config.json": defaults | settings,
    }
    for name, content in (files | other_files).items():
        (directory / name).write_text(json.dumps(content))
    return str(directory)


def encode_with_transformers(model, messages, **options):
    tokenizer = transformers.AutoTokenizer.from_pretrained(model)
    return tokenizer.apply_chat_template(messages, **options)["input_ids"]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_prompt_equals_that_of_auto_tokenizer(tmp_path, layout):
    model = write_model(tmp_path, *LAYOUTS[layout])
    expected = encode_with_transformers(model, [{"role": "user", "content": "a  1"}])
    assert huggingface.HuggingFacePolicy(model).encode_prompt("a  1") == expected


def test_every_tokenizer_file_is_in_the_fingerprint_only_if_it_is_used(tmp_path):
    def compute_fingerprints():
        return [
            huggingface.HuggingFacePolicy(model, use_auto_tokenizer=value).compute_fingerprint()
            for value in (True, False)
        ]

    model = write_model(tmp_path, {}, {})
    before = compute_fingerprints()
    write_model(tmp_path, {}, {"added_tokens.json": {"unused": 257}})
    after = compute_fingerprints()
    assert (before[0] == after[0], before[1] == after[1]) == (False, True)


def test_template_gets_tool_calls_and_options(tmp_path):
    model, options = write_model(tmp_path, {}, {}), {"enable_thinking": False}
    call = {"function": {"name": "add", "arguments": {"b": 1, "a": 2}}}
    messages = [
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "content": "3", "name": "add"},
    ]
    rows = [messages[0] | {"content": None}, messages[1] | {"tool_calls": None}]
    prompt = encode_conversation(parse_messages(rows))
    policy = huggingface.HuggingFacePolicy(model, chat_template_kwargs=options)
    assert policy.encode_prompt(prompt) == encode_with_transformers(model, messages, **options)
    with pytest.raises(ValueError, match="tool_calls"):
        huggingface.HuggingFacePolicy(model, use_chat_template=False).encode_prompt(prompt)


def test_message_that_looks_like_an_encoded_conversation_stays_text():
    content = encode_conversation([{"role": "system", "content": "a"}])
    messages = [{"role": "user", "content": content}]
    assert decode_conversation(encode_conversation(messages)) == messages


def test_tokenizer_files_cannot_select_code_or_other_files(tmp_path):
    (tmp_path / "custom.py").write_text(f"open({str(tmp_path / 'imported')!r}, 'w')")
    paths = dict.fromkeys(["tokenizer_file", "vocab_file", "gguf_file", "vocab"], "/missing")
    settings = paths | {"auto_map": {"AutoTokenizer": ["custom.Tokenizer"] * 2}}
    assert huggingface.HuggingFacePolicy(write_model(tmp_path, settings, {})).encode_prompt("a")
    with pytest.raises(RollexError, match="is not a tokenizer"):
        huggingface.HuggingFacePolicy(write_model(tmp_path, {"tokenizer_class": "AutoModel"}, {}))
    assert not (tmp_path / "imported").exists()
