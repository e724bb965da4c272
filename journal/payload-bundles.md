# Bundles of payloads, and the stores' data path

**Problem.** Each payload was a blob. It had its own entry in three indexes, three inventories, three feeds and the blob table, and its own
checksum and read. A prototype with one blob per write and blocking threads cost 145 µs a sample for three stores, against 360 to 460.
The budget at 40,000 workers is 200 µs for the stores, 140 for the verifier, 60 for the learner and 60 for the gateway's writer.

All figures are CPU µs per 16 KB sample, on five cores of a 32-core virtual machine whose load average was 35 to 55. Identical runs
differed by up to 20% when minutes apart, so only alternating runs compare.

## Design

- A bundle is the concatenation of a write's payloads, and an ordinary blob. Receipts, repair, the feed and backups did not change.
- A store does not verify a range, since its checksum covers the blob. The reader hashes every payload anyway. If the hash is wrong, it asks again
  with a flag, and the store then tests the blob, discards it and repairs it. A checksum per range would have needed a new pack format.
- A record has the bundle's digest. A small bundle number would be shorter, but every reader would need a query to resolve it. The digest adds up to
  35 bytes to an archived record, so the merge into a volume drops it: by then the payloads are deleted or in their page's blobs.

## Each step's gain

`python -m benchmarks.blob_store --step-s 4 --warmup-s 3 --duration-s 5 --disk-mb 3000`, three alternating rounds.
The writers' figure includes making and hashing the payloads. The readers read each payload twice.

| `--tls --rate 4650 --write-interval-ms 7`, 17 per put | Three stores | One store's event loop | Writers | Readers |
|---|---|---|---|---|
| One blob per payload | 275, 275, 269 | 71, 70, 69 | 125, 121, 122 | 107, 111, 104 |
| Bundles | 231, 210, 223 | 60, 53, 56 | 133, 119, 129 | 91, 79, 84 |
| And buffers that are not cleared, a 64 KiB scratch buffer, and no join of large TLS frames | 239, 208, 214 | 59, 53, 51 | 130, 116, 114 | 94, 82, 81 |

| No TLS, `--rate 10000 --write-interval-ms 8 --concurrent-writes 8` | Three stores | One store's event loop | Writers | Readers |
|---|---|---|---|---|
| One blob per payload, 41 to 50 per put | 144, 139, 142 | 35, 35, 35 | 53, 54, 55 | 70, 66, 68 |
| Bundles, 20 per put | 117, 118, 108 | 26, 27, 24 | 68, 64, 65 | 60, 59, 54 |
| And the same three changes | 107, 115, 108 | 24, 26, 24 | 60, 66, 62 | 56, 61, 55 |

Bundles save a fifth of the stores' and the readers' time, and cost the writer a copy and a hash. The second step is within the noise; a profile
had 6% of a store in the `memset` and `memmove` that it removes. I expected more of bundles. With TLS, a store's time was 32% interpreter, 31% kernel,
16% C library and 14% cipher, and no line had over 11% of the interpreter's share.

**One store alone**, without TLS, with the benchmark edited to one copy and a third of the reads, 32 payloads per put:

| | Samples/s, two runs | Store | Its event loop |
|---|---|---|---|
| One blob per payload | 25,818, 25,210 | 46, 48 | 35, 37 |
| Bundles | 35,475, 34,726 | 29, 29 | 20, 20 |

With bundles the benchmark's reader used a whole core. With a twelfth of the reads the store took 39,000 to 41,400, and one of three concurrent writers
of plain files reached 39,000 on that disk. The event loop would allow 50,000. I did not observe 45,000.

**The verifier.** It already scored in batches, but of the policy's size, which the workloads' model sets to 1. Batches now hold 50 ms of scoring.
Its lease renewals also visited every running audit in every poll. `cpu-cost` with 10,000 workers and 1,250 audit slots, one run each: the scan was 14% of the
interpreter's samples, and the process fell from 378 to 348. Most of the rest is the model's audits, which keep every slot busy.
The batch size alone, in two later alternating pairs: 450 and 515 with batches of one, 369 and 440 with batches by time. All these runs overloaded
the five cores, and missed the acknowledgement latency by far. The stores took 345 to 439 in them, at about a quarter of the registry's rate. Under `saturate` on five cores, the verifier and its scorer take 136 to 147, and the learner 51 to 57.

## What did not pay

| Idea | Result |
|---|---|
| `aiofastnet` 1.2 as the transport, two runs | With TLS, stores 217 and 247 against 246 and 258; writers 117 and 135 against 135 and 142. It casts Python's private `SSLContext` structure and makes its own TLS objects, while certificates here reload through `wrap_bio` and an SNI callback. That is too much risk for 2% of the servers' time |
| A higher threshold for `malloc`'s use of `mmap` | 244 and 263 against 233 and 262 |
| Blocking threads, as in the prototype | The prototype took 167 beside our 267, without an index, a feed, receipts, group commit or flow control. Not built: it would be a second RPC stack, for at most 100 µs |
| A second queue of sample writes, for two writes in flight | 37,261 and 35,501 samples/s against 40,755 and 39,072 |
| Groups of 16 MiB; no pause between commits | 44,403; 42,629; against 41,382, one run each. Longer writes delay the log's |
| Streaming a batch's scores, to hand its rest to another slot | Not built. The existing timeout already splits a batch, and slow scorers get batches of one |

The frame parser stays. It is about 50 lines for a length prefix between authenticated peers, and receives a large body in place, which stream libraries do not.

## What a bundle keeps

| Case | Rule |
|---|---|
| Members of incomplete groups pin whole bundles | The table counts the released bytes of pinned bundles, and those beyond a tenth of the limit count as waiting samples. Without that, a test with one such member per step keeps one more bundle at every step. Counting all of them raised the samples in split groups from 75% to 85% in `benchmarks.state_machine`'s registry model, where they take 4% of the limit |
| Repeated reveals would be stored for as long as honest samples | Only a lease's first reveal shares a bundle |
| A bundle spans archive pages, and is retained again by its last release | A page was taken for deleted if the oldest retained blob was newer than it. It then got no merged blob, and lost its payloads early. The test is now whether retention has evicted past it |
| Evidence and long audits | They keep their bundle, at most 512 KiB each, which the disk limit counts and may evict. Copying them out would need another command and a second location for readers |

## Bundles and split groups

Released payloads beyond their tenth shortened the wait of incomplete groups however empty the disk was, although audits and the open step pin most of those bundles.
With 400 protocol-only workers, 500 samples/s, steps of 4 s, audits of 6 s and a limit of 400 MB, one run each on real processes:

| Rule | `whole_group_share` | Token efficiency |
|---|---|---|
| One blob per payload | 0.56 | 0.888 |
| The excess always counts | 0.46 | 0.895 |
| It counts once less than half of the space is free (chosen) | 0.54 | 0.899 |

Counting it only once less than a tenth of the limit is free let the bundles stop new leases in the unit test's history. Never counting it doubles the first part of a
split group on a full disk, from 2 to 4.4 of 8, but costs 4 to 8% of the samples (the state machine's registry model at 1/40 of its size, with audits of 45 s).
A limit that is too small for the bundles therefore still splits nearly every group: at 200 MB, `whole_group_share` was below 0.001.

With audits of 25 s and 130 MB, the files reached 132 MB either way, and token efficiency was 0.09 with bundles and 0.18 without.

**Merged payloads outside the limit.** With `max_unbundled_payloads = 200` and 600 MB, the files reached 909 MB in 90 s. The ledger evicted merged blobs within seconds, but their
bulk receipts kept them for 300 s. It now revokes those receipts, and the peak was 519 MB.
