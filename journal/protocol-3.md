# One worker protocol for six features

## Problem

Every incompatible change of the protocol makes thousands of volunteers reinstall. Token reservations needed one. Five more features were
planned that touch the same messages: an exact int8 engine, tool use, leases and commitments handled by gateways, worker capabilities and release
notices. Version 3 had to leave room for them without containing stubs. Only what [docs/reference/protocol.md](../docs/reference/protocol.md) describes is built.

## The rules that leave room

- **Receivers ignore unknown trailing elements** of messages and leases, and unknown keys of signed documents. Version 2 refused them.
  An appended field must have a default that means the earlier behavior.
- **A new message type or lease kind goes only to a worker that has asked for it** in `hello`.
- **Payloads stay strict,** because their digests are compared and their bytes are evidence. Format 3 always has its segments, even when
  they are empty, so that another element can follow them.
- **A gateway refuses an older protocol inside a WebSocket.** Workers of 0.6.0 print the `detail` of a `refusal` with the reason
  `unsupported_format` and exit, but reduce HTTP 426 to a fixed sentence and retry for ever.

## How each planned feature fits

| Feature | On the wire | Why nothing else changes |
|---|---|---|
| Exact int8 engine | Nothing | A position's seed is 64 bits from BLAKE3, with no floating point. The engine may use it for an inverse CDF, or expand it into Gumbel noise per token ID, which the screen needs. `derive_seeds` gives a whole array for a device, at one hash call per 64 positions |
| Observations of tool use | A seventh payload element, present only if there are any. [As built](tool-replay.md), it holds their tokens | See below |
| Worker capabilities | A list of names at the end of `hello`, such as `tools` | The scheduler filters leases by it. A worker without the field has none |
| Minimum release | Nothing | `hello` already has `release`, and a `refusal` with `unsupported_format` is printed and ends the worker |
| Recommended release | A key in the signed `Manifest` | Older workers ignore it. It is signed because it tells a volunteer to install something |
| Commitments accepted by a gateway | Nothing | A worker already repeats `commit` on every new connection, and treats only `acknowledged` as final. Only the sentence that `committed` is durable changes |
| Leases from gateways' blocks | At most a keyed hash at the end of a lease, which `commit` and reservations return | Appended fields. They must be added before 0.7.0 is released if gateways are to require them. IDs must still rise within a session, or `last_sample_id` needs a replacement |
| Heartbeats out of the log | Nothing | See below |

### Observations

Reservations and segments count *sampled* tokens, so an observation needs no reservation and earns no credit: `token_count` is the number of
log-probabilities. An observation is processed by the version that samples the next token.

The plan was to index noise by absolute position. That would make the reserved range depend on the length of outputs that are not known yet, so
an observation would use up reserved seeds, and a worker would have to reserve again after each. Instead the *seed* is that of the n-th sampled
token, and the policy may still mix the absolute position into the noise, as `draw_noise(seed, position, ...)` does. The spans follow from the sampled
tokens, so a worker has no choice in either index. `Decoder.limit_sequence` already suspends one sequence while the others continue. A sequence that waits for a tool at a switch
still has tokens reserved on the old version, so either the switch waits for the tool, or reservations near a turn's end must be short.
That cost is not measured.

### Reservations without heartbeats in the log

Today each extension is in the log, inside the demand that was a heartbeat anyway. A per-session step counter would make that one integer, but it
assumes that all of a session's sequences advance in lockstep. Prefetched leases, several engines and tool calls break that, and a misaligned
sequence would stall the others at every switch.

What must be durable is less than every extension: an upper bound on the disclosed tokens of each version. Gateways are trusted with noise keys, so
the ledger can log, once per session and version, that *this connection* may disclose any number of tokens on that version. The gateway then answers
extensions from memory, and logs the counts that it disclosed with the session's next switch or with the reveal. If that gateway is lost, the counts are unknown,
and the leases must finish on that version or be returned; periodic bounds, for example 30 s ahead, limit that cost. A later connection can only take the logged bound, so
reservations stay irrevocable. The worker sees the same messages, and a leader election would no longer touch its margin.
[What was built](session-updates.md) keeps every reservation in the log instead.

## What the format still lacks

A second worker, written from docs/reference/protocol.md alone, and a reading of the planned features found these gaps. Each fits in appended fields, but a
worker of 0.7.0 must already understand them, so they belong before its release.

| Feature | Gap |
|---|---|
| A tokenizer and configuration stored in the run | `RunDescription` needs a key for those files. `hello` has the fingerprint and `slot_count`, but the download token comes only in `welcome`, so neither may depend on the files' content. A session's `slot_count` cannot change, which live caps need too |
| Observations | A payload has room for 8 bytes per token of `max_tokens`, and the worker sizes its outbox by that. So observations must count toward `max_tokens`, or have a limit of their own in `sampling` |
| Tools or template options per problem set | A lease says only `has_changed_rewards`. It would have to name the set's environment, which now affects the tokens |
| Evaluation on one version | The ledger can reserve all tokens in the lease, but that blocks the worker's next switch for a whole sample. A lease below the worker's loaded version is returned, so an older version needs a lease kind of its own |
| References that workers do not download | A problem needs a reference to a stored file, and so problem file format 2 |
| New values of `wait_reason` or a refusal's `reason`, new fields in swarm messages | The shipped worker cannot parse them, and reconnects. They may go only to a worker that lists them in `hello` |
| New keys in `sampling` | The shipped worker rightly refuses them, but reports a gateway of another operator. The minimum release must be checked before the description is decoded, and so cannot wait for `hello` |

The first and the last two are closed: `policy_file` ([why a second `hello`](int8-policy.md#getting-the-file-before-hello)), a `slot_count` in `demand`, reasons and swarm notices
that a worker reads leniently, and `min_release`.

## Passing a task to a colluder

A reissued task keeps its seeds, and the design assumed that a colluder gets it as rarely as its share of the workers. But reopened tasks go first, and the colluder knows when this one reopens.
With 42 honest workers that took 38 leases a second, a second key that asked 2 ms after the release got the task 16 times of 20. The two keys took 11% of all leases.

| Option, none of them built | Why it is not enough |
|---|---|
| New seeds for a reissued task | Every withheld sample becomes a fresh draw, with no need for a second key |
| Exclude the account | An open invite gives each key its own account |
| The new lease inherits the reservations | The next worker lacks the old version, or must hold its whole batch on one |
| A secret random delay | A burst of demands covers it |
| A secret draw per key, whose chance rises to 1 over T seconds | By calculation a key then wins with probability sqrt(2 / (r T)) at r demands a second, 4% at 300 and 5 s. Keys are free, and every reissue is later. It is the best of these, and needs a run of `home` |

[The rule that was built](task-reissue.md) joins the delay with a price for each demand.
