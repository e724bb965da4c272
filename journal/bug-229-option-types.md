# `option=False` turned a boolean option on

**Found by** an independent model tester of rewards.

**How it showed.** `run add-set ... keep_multiple_outputs=False` exited with 0 and loaded a row that needs a checker. `False` is no TOML, so it became text, which is true.

**Cause.** Only the names of a plug-in's options were checked.

**Fix.** Where options enter a run, each is checked against its parameter's annotation, or against a boolean default. That covers policies, environments, the sets of a mix and tools. The texts `True`, `False` and `None` are also refused where the constant itself would fit, as in `chat_template_kwargs.enable_thinking=False`.

**Rejected.** Converting in `load_plugin` would make a 0.7.0 worker construct another plug-in than the verifier does, and get it banned. Refusing there would stop every verifier of a run that already has such an option, and a policy's options cannot change. So a stored option keeps its meaning, with a warning.

**Cost.** A new run refuses text for a number, even if the plug-in would have converted it.

**Tests.** tests/unit/test_plugin_options.py, tests/integration/learner/test_option_types.py.
