# A verifier repeats checks whose results it knows

## Problem

The self-test compared a fingerprint, a hash and a few stored scores. A policy that always mismatched, always matched or always raised passed it, and so did a scorer that was wrong elsewhere.

## Audits

| Source of a known result | Verdict |
|---|---|
| A sample that this process has passed | A supervisor's restart forgets it, and a faulty process then passes none. It also needs its version's weights |
| Other workers' passed samples, from the ledger | 0.6.0 did that, and [each fix added a case](voter-hosts.md) |
| **A sample that the host generates** | Chosen. It needs no state, no volunteer can influence it, and it compares the worker's code path with both of the verifier's |

It has 16 tokens, since a standby may run a large model on a few cores. It is generated before the first audit, and for a new version only before a vote that is not a pass.
A mismatch fails the test at once. A doubt or an error is retried on three other problems.

The first version then exited. An independent model tester published weights whose logits overflowed, and one forged sample on them ended every verifier at each restart.
A failed test is now repeated on the newest version, or on the one before it. If it passes there, the version is at fault, and the host reports errors for its samples.

An altered copy must not match on any weights, so it needs no new generation. It is audited after passes, for at most 2% of one slot's time. With fewer than 8 altered tokens
its log-probabilities are altered too, since a floating-point policy may accept a near tie.

## Scores

A host cannot generate a known score. It keeps up to three rewarded and three other samples on which it agreed exactly with their workers, in a file beside its weights, for one run and one release.
Before it contradicts a claim, it rescores them, and exits if most of one class have changed twice in a row. The ledger's recorded rewards would need no file, but they may come from an earlier release's rules,
and their payloads may be deleted.

## What they miss

Faults that depend on the length or the problem, a scorer that was never right on this host, and scorers that are not deterministic. The votes mask those.
