"""The stored tokenizer gives what `AutoTokenizer` gives, or the model is refused."""

import json

import numpy as np
import pytest
import tokenizers
from msgspec.structs import replace

from rollex.plugins import PluginError
from rollex.policies import load_policy
from rollex.policies.int8 import Int8Policy
from rollex.policies.int8.model_file import decode_model_file, encode_model_file
from rollex.protocol.errors import ConfigError
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.prompts import encode_conversation
from rollex.protocol.run import PluginSpec
from tests.unit.policies import test_huggingface_prompts as prompts
from tests.unit.policies.test_huggingface import huggingface

SHAPE = {"hidden_size": 64, "intermediate_size": 64, "num_attention_heads": 1}
LAYOUTS = prompts.LAYOUTS | {
    "generation tag": ({"chat_template": "a{% generation %}\n b{% endgeneration %}c"}, {}),
    "split special tokens": ({"split_special_tokens": True}, {}),
    "loop controls and date": (
        {"chat_template": "{% for m in messages %}{{ strftime_now('%d') }}{% break %}{% endfor %}"},
        {},
    ),
    "no template": ({"chat_template": None}, {}),
}
del LAYOUTS["sanitized control tokens"]
CALL = {"function": {"name": "add", "arguments": {"b": "<é>", "a": 2}}}
MESSAGES = [
    {"role": "user", "content": "a  1<s> é"},
    {"role": "assistant", "content": "b ", "tool_calls": [CALL], "reasoning": "c"},
]


def load_both(model, **options):
    """Return the policy as a worker has it, and the `huggingface` one."""
    policy_file = Int8Policy(model, **options).create_policy_file()
    stored = load_policy(PluginSpec("int8", {"model": "absent"}).add_policy_file(policy_file))
    return stored, huggingface.HuggingFacePolicy(model, **options)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_prompts_and_texts_equal_those_of_transformers(tmp_path, layout):
    stored, expected = load_both(prompts.write_model(tmp_path, *LAYOUTS[layout], **SHAPE))
    conversation = MESSAGES[:1] if layout == "no template" else MESSAGES
    prompt = encode_conversation(conversation)
    assert stored.encode_prompt(prompt) == expected.encode_prompt(prompt)
    token_ids = np.array([*range(250, 262), 65, 0], np.uint32)
    generation = Generation(token_ids, np.zeros(14, np.float32), FinishReason.STOP)
    texts = stored.decode_continuation(prompt, generation)
    assert texts == expected.decode_continuation(prompt, generation)


@pytest.mark.parametrize("content_filter", ["", "| trim"])
@pytest.mark.parametrize(
    "options",
    [
        {"tools": [{"name": "add"}]},
        {"enable_thinking": False},
        {"add_generation_prompt": False},
        {"continue_final_message": True},
    ],
    ids=lambda options: next(iter(options)),
)
def test_template_options(tmp_path, options, content_filter):
    template = prompts.TEMPLATE.replace(
        "m.content", f"m.reasoning_content }}}}{{{{ m.content{content_filter}"
    )
    template += "{{ tools | tojson(indent=1) }}{% if add_generation_prompt %}!{% endif %}"
    model = prompts.write_model(tmp_path, {"chat_template": template}, {}, **SHAPE)
    stored, expected = load_both(model, chat_template_kwargs=options)
    prompt = encode_conversation(MESSAGES)
    assert stored.encode_prompt(prompt) == expected.encode_prompt(prompt)


@pytest.mark.parametrize(
    ("settings", "config"),
    [
        (prompts.LAYOUTS["sanitized control tokens"][0], SHAPE),
        ({}, {}),
        ({}, SHAPE | {"model_type": "gpt2"}),
    ],
)
def test_uncovered_model_is_refused(tmp_path, settings, config):
    with pytest.raises(ConfigError, match="use the policy 'huggingface'"):
        Int8Policy(prompts.write_model(tmp_path, settings, {}, **config))


def test_template_cannot_leave_its_sandbox(tmp_path):
    template = "{{ messages.__class__.__mro__ }}"
    policy = Int8Policy(prompts.write_model(tmp_path, {"chat_template": template}, {}, **SHAPE))
    with pytest.raises(Exception, match="unsafe"):
        policy.encode_prompt("a")


def test_fingerprint_is_that_of_the_files(tmp_path):
    policy = Int8Policy(prompts.write_model(tmp_path, {}, {}, **SHAPE))
    stored = Int8Policy("absent", policy_file=policy.create_policy_file())
    changed = Int8Policy(prompts.write_model(tmp_path, {}, {}, **SHAPE, eos_token_id=3))
    assert stored.compute_fingerprint() == policy.compute_fingerprint()
    assert changed.compute_fingerprint() != policy.compute_fingerprint()


@pytest.mark.parametrize("kind", ["pre_tokenizer", "normalizer"])
def test_release_with_other_unicode_tables_is_refused(tmp_path, kind):
    """tokenizers 0.22.0 does not know the digit U+11DE0. A changed definition stands for that."""
    model = prompts.write_model(tmp_path, {}, {}, **SHAPE)
    file = decode_model_file(Int8Policy(model).create_policy_file())
    definition, pattern = json.loads(file.tokenizer.definition), {"String": "\U00011de0"}
    split = {"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": False}
    definition[kind] = {
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": [split, definition[kind]]},
        "normalizer": {"type": "Replace", "pattern": pattern, "content": "0"},
    }[kind]
    changed = replace(file, tokenizer=replace(file.tokenizer, definition=json.dumps(definition)))
    Int8Policy("absent", policy_file=encode_model_file(file)).compute_fingerprint()
    with pytest.raises(ConfigError, match=f"pip install tokenizers=={tokenizers.__version__}"):
        Int8Policy("absent", policy_file=encode_model_file(changed)).compute_fingerprint()


def test_printed_list_is_the_same_on_every_python(tmp_path):
    """U+1FAE8 is printable from Python 3.12 on, and U+0378 is unassigned."""
    template = "{{ messages[0].tags }}"
    policy = Int8Policy(prompts.write_model(tmp_path, {"chat_template": template}, {}, **SHAPE))
    older_tags = ["it's \\u00e9 é\n\x7f\u200d\u3000🙂", {"\"'": "\\"}]
    for tags, expected in (
        (older_tags, repr(older_tags)),
        ([{"\U0001fae8": "\u0378"}], "[{'\U0001fae8': '\u0378'}]"),
    ):
        message = {"role": "user", "content": "", "tags": tags}
        assert policy._tokenizer.render_messages([message]) == expected


def test_error_does_not_print_the_policy_file():
    with pytest.raises(PluginError, match=r"refuses the options \{\}"):
        load_policy(PluginSpec("int8").add_policy_file(b"data"))


@pytest.mark.parametrize(
    "options",
    [
        {"truncation": True, "max_length": 2000},
        {"tokenizer_kwargs": {"padding_side": "left"}},
    ],
)
def test_template_option_that_would_be_ignored_is_refused_for_a_new_run(tmp_path, options):
    model = prompts.write_model(tmp_path, *LAYOUTS["generation tag"], **SHAPE)
    policy = Int8Policy(model, chat_template_kwargs=options)
    with pytest.raises(ConfigError, match=f"does not apply {next(iter(options))}"):
        policy.create_policy_file()
