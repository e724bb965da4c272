# Bug 100: the documents contradicted each other

A model that listed the project's promises found 19 disagreements, and a model tester found a figure without its conditions.
Summaries had omitted conditions that the reference pages state. No test covers this.

- **Mistakes in the text:** TLS on relays, exit codes, grounds for a ban, credit after a ban, choosing among seeds, held-out answers,
  CDNs, admin commands, another cell's gateways, the bound as an expectation, the promises' conditions, the cell size and the 1.5 s gap.
  They are corrected.
- **Stronger than the product, so still open:** [copying blobs before voting](bug-vote-before-blob-repair.md), re-executing every sample with verifiers to spare,
  and no download after a ban. The promises are unchanged.
- **No conflict:** P1 gives necessary conditions for `rejected` and `duplicate`, and a worker's `duplicate` is a refusal, not a state.
  Only an impossible ending under stop strings is rejected without a ban. Closing aged-out tasks early is a special case of reopening.
