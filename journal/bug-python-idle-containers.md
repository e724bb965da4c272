# `python` timed out on correct programs that keep a list

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** A class that stores 100,000 items and answers 5,000 queries scored 0 as `timeout`, as did a cached function with 5,000 list results.
A result of 250,000 pairs exceeded the message limit. 0.5.0 gave 1.

**Cause.** Each message compared every item of every shared container. Tuples and lists had a longer encoding than in 0.5.0.

**Fix.** After five million comparisons, a container that was idle for 16 messages is checked only at its next use, at the end, and whenever the
number of messages has doubled. If such a check finds a change, or the tests fail, they are repeated with every container watched.
Tuples and lists have a shorter encoding. A faster comparison would have left the time quadratic.

**Cost.** A failing program with large shared data runs twice. A program that changes such a container after a long idle time is as slow as before.
A change that is undone between two checks goes unseen.

**Test.** `tests/unit/environments/test_python_boundary.py::test_an_idle_container_does_not_slow_later_calls`
