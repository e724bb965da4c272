"""A prompt has the token IDs that `AutoTokenizer` gives."""

import json

import pyarrow.parquet
import pytest

from rollex.environments import load_environment
from rollex.protocol.errors import RollexError
from rollex.protocol.prompts import decode_conversation, encode_conversation, parse_messages
from rollex.protocol.run import PluginSpec
from tests.support.problems import write_rows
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
    "indented template": ({"chat_template": "  {% if true %}a{% endif %}"}, {}),
    "template after a line break": ({"chat_template": "\n{% if true %}a{% endif %}"}, {}),
    "template directory": ({}, {"additional_chat_templates/default.jinja": "b" + TEMPLATE}),
    "sanitized control tokens": ({"sanitize_control_tokens": True, "bos_token": "<s>"}, {}),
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
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(content if isinstance(content, str) else json.dumps(content))
    return str(directory)


def encode_with_transformers(model, messages, **options):
    tokenizer = transformers.AutoTokenizer.from_pretrained(model)
    return tokenizer.apply_chat_template(messages, **options)["input_ids"]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_prompt_equals_that_of_auto_tokenizer(tmp_path, layout):
    model = write_model(tmp_path, *LAYOUTS[layout])
    expected = encode_with_transformers(model, [{"role": "user", "content": "a  1<s>"}])
    assert huggingface.HuggingFacePolicy(model).encode_prompt("a  1<s>") == expected


@pytest.mark.parametrize(
    "options",
    [
        {"tools": [{"name": "add"}]},
        {"chat_template": "rag"},
        {"add_generation_prompt": False},
        {"continue_final_message": True},
    ],
    ids=lambda options: next(iter(options)),
)
def test_options_select_a_template_and_the_end_of_the_prompt(tmp_path, options):
    template = TEMPLATE + ".{% if add_generation_prompt %}!{% endif %}"
    files = {f"additional_chat_templates/{n}.jinja": n + template for n in ("tool_use", "rag")}
    model = write_model(tmp_path, {}, files | {"chat_template.jinja": template})
    policy = huggingface.HuggingFacePolicy(model, chat_template_kwargs=options)
    (tmp_path / "copy").mkdir()
    policy.copy_model_files(tmp_path / "copy")
    messages = [{"role": "user", "content": "a"}, {"role": "assistant", "content": "b"}]
    options = {"add_generation_prompt": "continue_final_message" not in options} | options
    for directory in (model, tmp_path / "copy"):
        expected = encode_with_transformers(directory, messages, **options)
        assert policy.encode_prompt(encode_conversation(messages)) == expected


def test_corrected_mistral_pattern_is_used(tmp_path):
    model = write_model(tmp_path, {"fix_mistral_regex": True}, {}, model_type="mistral")
    path = tmp_path / "tokenizer.json"
    tokenizer = json.loads(path.read_text())
    # `transformers` corrects only a vocabulary of over 100,000 tokens.
    tokenizer["model"]["vocab"] |= {str(index): 250 + index for index in range(10, 100_010)}
    tokenizer["model"]["merges"] = [["1", "2"]]
    path.write_text(json.dumps(tokenizer))
    expected = encode_with_transformers(model, [{"role": "user", "content": "12"}])
    assert 262 not in expected
    assert huggingface.HuggingFacePolicy(model).encode_prompt("12") == expected


def test_plain_tokenizer_keeps_the_indentation_of_a_template(tmp_path):
    model = write_model(tmp_path, *LAYOUTS["indented template"])
    policy = huggingface.HuggingFacePolicy(model, use_auto_tokenizer=False)
    assert policy.encode_prompt("b") == policy.files.tokenizer.encode("  a")


@pytest.mark.parametrize("file_name", ["rows.jsonl", "rows.parquet"])
def test_each_row_of_a_file_keeps_its_own_tool_calls(tmp_path, file_name):
    template = "{% for m in messages %}{{ 'content' in m }}{{ m.tool_calls }}{% endfor %}"
    model = write_model(tmp_path, {"chat_template": template}, {})
    conversations = [
        [
            {"role": "user", "content": "1+1"},
            {"role": "assistant", "tool_calls": [{"name": "add", "arguments": arguments}]},
        ]
        for arguments in ({"left": 1}, {"right": "2"})
    ]
    rows = [{"prompt": messages, "answer": "2"} for messages in conversations]
    if (path := tmp_path / file_name).suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
    else:
        write_rows(path, rows)
    problems = load_environment(PluginSpec("math", {"path": str(path)})).load_problems()
    policy = huggingface.HuggingFacePolicy(model)
    assert [policy.encode_prompt(problem.prompt) for problem in problems] == [
        encode_with_transformers(model, messages) for messages in conversations
    ]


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
