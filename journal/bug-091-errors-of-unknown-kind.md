# An eight-cell run counted 33,318 errors of unknown kind

**Found by** a model's review of the project's records. [cells.md](cells.md#a-run-with-errors) has the run, whose report cannot settle the question.

**Tried on 0.6.0.** `rollex bench saturate --cells 8` on three shared cores, at about 110 samples a second. The benchmark's step was lowered to 64 samples a cell, since none would have ended otherwise.

| Run | Steps | Expired | Refused or failed | Stale, altered, rejected, excluded or banned |
|---|---|---|---|---|
| No fault, but too little CPU time | 35 | 288 | 15 | 0 |
| One cell's verifier paused for 25 of every 28 s | 41 | 1,005 | 15 | 0 |

So expiry gives errors of that order, and no run has given a kind that breaks a promise. That does not prove the cause of the first run, at 360 times this rate.
[Bug 70](bug-070-admission-ignores-assigned-rescores.md) made such expiries more likely. Its fix does not prevent those of samples that were admitted before a verifier stopped.

**Test.** None. The benchmark now reports each kind.
