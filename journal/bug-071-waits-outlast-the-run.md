# A waiting rank or replay was never fenced

**Found by** independent model testers of the known issues and of cells. A model's design review named the learner's reads.

**How it showed.** A rank that called `open_session` just after `run new` waited for ever, and rank 0 waited for it. So did a replay that needed a
cell that was down. With one store down, a read of a freed checkpoint, payload or base version had no end either.

**Cause.** The end of a run erased its session tokens, so a late rank looked like an early one. The other waits watched only what they waited for.

**Fix.** The root remembers the last 64 tokens of ended runs, and refuses them with `fenced`; a rank joins before it waits for anything else.
`abort_when_fenced` (learner/fencing.py) checks the session every 2 s while a call reads, uploads or waits for samples, and once more if the call fails.
So a task change of an ended run's learner also raises `fenced`, where it raised `other_run`.

**Cost.** One query for every 2 s of waiting.

**Tests.** tests/integration/learner/test_fenced_waits.py.
