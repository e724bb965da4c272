# The cost of reading payloads

**Problem.** The learner reads every payload on one event loop, at 45 µs each, which limits a run to 22,000 samples a second.
A verifier took 110 µs. Both are cheaper in isolation, but the gain in a whole cluster is within the noise.

## What each change gained

One process reads 16 KB payloads from three real stores on an 8-core AMD EPYC virtual machine, as a learner with three
concurrent reads of 2,048, and then as a verifier without re-executions. Each row adds to the one above. Figures are µs of
CPU per sample, in three rounds of 3 s. The host slowed down during the third round, from the fifth row on.

| Change | Learner | Verifier, without its child's 20 µs | Kept |
|---|---|---|---|
| Before | 45, 51, 40 | 73, 75, 60 | |
| Arrays view the payload's `bytes`, not a `memoryview` | 46, 46, 30 | 78, 69, 56 | Yes |
| No second scan for NaN in an acknowledged payload | 41, 37, 30 | 72, 67, 52 | Yes |
| A timer only for a reply of the child that has not arrived yet | 38, 35, 30 | 62, 67, 57 | Yes |
| Frames are encoded in place | 37, 35, 46 | 63, 61, 75 | Yes |
| Alternative: no CRC32C before the digest | 34, 31, 58 | 63, 54, 95 | No |
| Alternative: hashing in a thread | 161, 140, 201 | 134, 116, 158 | No |

- Each `memoryview` is tracked by the cyclic collector. Timed directly, collection took 5 µs a sample, with pauses of 66 to
  78 ms. It now takes under 0.1 µs. A trainer's collector settings are its own, so the fix had to be in the objects.
- Encoding a frame in place saves a copy of 1 MB per batch. That is within the noise above. When `malloc` maps new pages for
  each copy, as in a fresh process, a frame took 1,129 µs and now takes 21.
- The checksum takes 0.9 µs. It stays because it tells a corrupt reply, which is retried, from a missing payload.
- **Wrong guess: threads.** BLAKE3 releases the GIL, but for only 10 µs per payload, and each handover costs more than that.

## What is left

In `rollex bench saturate` the learner takes 38 to 54 µs and a verifier 105 to 160, as before: batches are smaller there,
caches are colder, and [short commands](short-commands.md) add 3 µs to the learner. BLAKE3 takes 10.5 µs of each, and the
kernel 4 to 7 µs of the learner. Beyond about 23,000 samples a second the learner needs compiled code that hashes a whole
reply with one release of the GIL, or several reading processes. Verifiers scale by adding processes.
