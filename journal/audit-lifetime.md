# An audit outlives its sample

Since 0.7.0, [votes](verifier-votes.md) replace the ledger's rules below for faulty verifiers and lost audits.

## Problem

The obvious rule is to drop a sample's pending checks when the sample expires, since it can no longer
be trained on. While writing expiry I saw that this gives a forger a free strategy: reveal a few
seconds before the version goes stale. Undrawn samples are verified in milliseconds and claimed first,
as they are in their last fresh step. Drawn ones need seconds, so they expire unchecked. The forger
is never banned.

## Decision

- An audit is its own record, with a copy of the sample and its own pin on the payload.
- Weights are kept four versions past the window, so that such an audit can run.
- A failing verdict carries its evidence, so it bans however late it comes.
- An audit that ends without a result (three errors, a doubtful margin, or four more versions) puts
  the worker on probation for one pass. That also covers a payload built to crash the verifier.
  One pass proved too cheap: it now [forfeits all credit](gradual-trust.md).

The cost is some re-execution of samples that will not be trained on: 5% of those that expire.

## When the draw is made

The floor is drawn at acknowledgement, not at the rescore. Verifiers finish out of order, so a draw
at the rescore would let a later sample pass before an earlier one was drawn.

## Spare capacity

Optional audits are chosen after the rescore, from samples held for 2 s. With verifiers to spare the
hold ends as soon as the audit passes, and every sample is re-executed. When they are scarce, samples
are ranked by expected forgeries per second of verifier time: rewarded samples (a forgery that earns
nothing does no good), short ones (cost is linear in length), and workers with a long unchecked run
or little history. A secret random factor spans 21 to 1. A forger can lower its rank by padding, but
never goes below the floor.
