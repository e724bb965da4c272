# The examples published a wrong held-out accuracy

**Found by** an independent model tester of the clients. It is the mistake of bugs 224 and 226 in another place.

**How it showed.** With `examples/train_huggingface.py`, a correct answer before a stop string had reward 1 and accuracy 0. Reasoning that the prompt opened and the model never ended had reward 0 and accuracy 1. The other two example trainers use the same evaluator.

**Cause.** The evaluator decoded the last turn itself, and gave the scorer no `final_text`.

**Fix.** It scores with the engine, as a verifier does. In both of the tester's cases, the accuracy now equals the reward. The built-in learner's evaluator is unchanged, since its environments take no `final_text`.

**Cost.** None. A truncated answer now gets its reward, where it always counted as 0.

**Test.** `tests/unit/learner/test_example_accuracy.py`.
