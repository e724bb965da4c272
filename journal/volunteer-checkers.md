# Volunteer checkers accuse but never clear

## Problem

Verifiers are the operator's cost and volunteers are free, so it is tempting to let volunteers do the
re-execution. But accounts are free too, so any share of the checkers can belong to one attacker.

## Options

`rollex bench forgery --experiment collusion`: 100 workers, 102,400 trained samples per cell, a fleet
that offers 400 samples for each 256 that the learner takes. Colluders forge every sample and repeat each
other's forgeries. Every trusted check is reported as a pass, so that no ban cuts the count short.

- **Accuse:** the trusted 5% draw stays, and one volunteer repeats another 15% of samples. A mismatch sends
  both to a verifier.
- **Committee:** the 5% draw goes to three volunteers. If all three reproduce the sample it is cleared,
  and otherwise a verifier decides. Unanimity is the strongest rule for it. It is built on the production
  audit queue, in `bench/forgery/collusion.py` only.
- **Accuse when idle:** like the first, but with every slot that admission control leaves idle.

Share of forged samples that get a trusted check:

| Colluding | Accuse | Committee | Forgeries that it cleared | Accuse when idle |
|---|---|---|---|---|
| 10% | 10.3% | 4.9% | 0 | 33.5% |
| 33% | 11.0% | 4.6% | 53 | 38.5% |
| 50% | 11.3% | 4.3% | 309 | 32.8% |
| 90% | 6.6% | 1.3% | 3,243 | 10.9% |
| Volunteer checks per sample | 0.15 | 0.15 | | 0.56 |
| Honest samples re-executed by verifiers | 4.8-4.9% | 0 | | 4.8-5.1% |

I expected 18% for accusing at 10% collusion: 5% plus 90% of the 15%. The likely cause of the shortfall is
that checks go first to workers with a long unchecked run, and here forgers are checked often and never
banned. If so, the table understates accusing.

## Decision

The committee's gain is real: verifiers re-execute no honest sample at all. It also holds up well to a
third of the checkers colluding. But it follows 5% × (1 − share³), so the attacker chooses its own audit
rate, and nothing shows it: a cleared forgery looks like a passed check. Accusing keeps the floor at any share.

**Checks are off by default.** A set rate costs that share of the fleet's output for about twice the floor's
detection, where the screen lets 80 times fewer forgeries through at the same 8% of re-execution.

**Idle slots do not check by default either.** They raise detection about sevenfold at no cost in goodput,
but the volunteers then compute 56% more, for work that is never trained on. That is the operator's to ask
of them. It pays when the trainer cannot screen and the policy is bit-exact. A floating-point policy would
turn nearly every check into an accusation, since payloads are compared by hash.

## A check must not end the hold

At first a sample left the hold for spare capacity as soon as a checker took it. Checkers get the riskiest
samples, so a colluder that took the lease, and then agreed or released it, cancelled exactly the spare
audits that mattered most. The experiment above did not show it, because it has no spare capacity. The hold
now runs its full time beside the check.
