# With a tool, the final text ignored the reasoning delimiters of earlier turns

**Found by** an independent model tester of rewards.

**How it showed.** The template opened `<think>`, and the model ended it, called the tool and answered: reward 0 in 66 of 66 samples. A model that opened `<think>`, called the tool and answered without ending it got 1 in 62 of 62.

**Cause.** The engine decoded only the last turn, and the policy put the prompt's open delimiter before it.

**Fix.** The last delimiter decides, wherever the model or the chat template wrote it. If the last turn has none, `Episode.find_inherited_delimiter` looks for one in the earlier turns and in the template's text between them, and never in a tool's output. It uses only `EpisodePolicy`, so it covers a user's policy too.

**Mixed releases.** The fix changes the text that every environment gets, so a worker and a verifier of different releases can both be honest and disagree. Marking every such sample as irreproducible would end the ban for a false score in each run with a tool or a stop string.
So a verifier that disputes a score also scores the earlier text, and excuses the worker only if that gives another result. A worker does the same before it reports a score, for the sake of a verifier of 0.7.0.
With a user's deterministic environment, a real 0.7.0 worker delivered 328 samples to new servers, and a new worker 308 to 0.7.0's. They disagreed on every score, and nobody was banned and no sample rejected.

**Cost.** A worker runs a deterministic scorer twice for a sample whose two texts differ, unless the first call took over 1 s.

**Tests.** tests/unit/policies/test_final_text.py.
