# Commands could not handle a set's name with a dot or a slash

**Found by** an independent model tester of the clients.

**How it showed.** `run change set_weights.aime-v1.5=0` failed, also with quotes, and `eval run ../openai/gsm8k` wrote outside `rollex-evaluations`.

**Cause.** A mix accepts any name. A dotted key was split at every dot, and the name became a path.

**Fix.** A name in quotes stays whole, as in TOML, and an evaluation's directory has `_` for each separator. Refusing such names would not have helped the runs that have them.

**Test.** `test_commands_can_name_a_set_with_dots_and_slashes`.
