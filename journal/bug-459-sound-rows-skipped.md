# `python` skips a few sound rows

**Found** in published files, as a cost of the rules that skip rows with several correct outputs.

**How it shows.** A story's "when you finally will find any microscope" skips a Codeforces row that has one correct output. `rollex problems check` lists it. No reward is wrong.

**Cause.** A phrase counts wherever it is in the prompt.

**Attempts.** Loading a row whose expected outputs are each one integer or verdict would free 135 of 21,633 published rows, but most of those do have several correct outputs, as in "If there are multiple answers, print any". At least seven distinct problems among them are sound.
Reading only the section on the output would miss "Find any index j such that", which is in the story too. Either would trade a skipped row for wrong rewards.
Among 12,699 published rows, 36 distinct passages have "find any" as their row's only phrase, and by a model's reading 5 are sound. Ignoring it after "if" or "when" would free 2 of those, but also "If there exists more than one solution you can find any of them".

**Still open.** `keep_multiple_outputs=true` loads such rows. The last case of `test_a_phrase_shows_several_correct_outputs` in tests/unit/environments/test_python_fields.py is expected to fail.
