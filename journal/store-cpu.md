# The stores' CPU time under the registry's traffic

**Problem.** Three 8-core machines should carry 15,000 samples a second, as three cells. Each store took 160 µs a sample with 40,000 workers
([time-breakdown-registry.md](time-breakdown-registry.md)), and more when cells shared a machine. The aim was half of that.

**Result: missed.** The changes save about a fifth on one machine. On separate machines with idle cores they saved 3%, so the two that add latency now apply only while writes are slow.

## Method

`python -m benchmarks.blob_store --tls --fsync-ms 1 --store-sources A B C` gives each of the three stores its own source, so that variants meet the same load and the same host.
Three copies of one source then differed by up to 4%. Runs minutes apart differed by 20%: they had four cores of a busy 32-core virtual machine, with 10 to 40% of steal.
Unless a row says otherwise, the packs were in tmpfs, in copies of the source without `RWF_NOWAIT`, which tmpfs refuses. Figures are CPU µs per 16 KB sample and store.

## Roofline

I had estimated 20 µs. On this machine it is about 45, since a store receives each sample once and sends two thirds of one:

| Part, at 19 samples a put | µs |
|---|---|
| AES-GCM and libssl; OpenSSL 3.0 ran at 2.9 GB/s in a loop | 17 |
| Copies in the kernel, OpenSSL and the event loop | 19 |
| TCP; CRC32C | 6; 1.4 |
| **Per byte** | **about 45** |
| The interpreter, with a flat profile | 30 |
| Wake-ups, locks and the rest | 29 |
| A new file's page cache, while the store grows (real disk) | 25 to 35 more |

The last row is a property of virtual machines that return free memory to their host. It ends when packs are reused, after about 100 s.

## Each change

| Change | Before | After | Cost |
|---|---|---|---|
| A gateway's write interval grows with its cell's load, to 60 ms at 3,600 samples a second: 19 samples a put instead of 9. Separate runs, in which the readers took 126 to 134 µs | 129, 130, 133 | 113, 114, 116 | Up to 22 ms more at the median; larger bundles ([payload-lifetime.md](payload-lifetime.md)) |
| No progress frame within 0.1 s of an answer. Nearly every put arrives in several reads, so these frames were 30% of a store's writes to sockets | 149, 143 | 141, 137 | None |
| Commits 15 ms apart instead of 5, under heavy load; real disk | 158, 157 | 140, 143 | A put took 17 ms instead of 9 with 40,000 workers |
| The feed is polled 10 times a second instead of 20 | 109 | 105 | Deletion is 25 ms later |
| Garbage leaves room for four spare packs. At the limit, each emptied pack had been deleted and a new one created: 23 and 33 deletions, against 2 and 2 | 141, 137 | 139, 139 | Compaction starts at 3% less of the limit, at most |

The last row shows no gain, because tmpfs reuses freed pages at once and few packs were affected. I kept it for the roofline's last row, which it avoids at the limit.

**Mistake:** the commit interval first followed the size of the last commit (`0122a677`, `2bb79da4`). At Beacon's load a few large puts then used up the burst allowance, and the
median put took 15 and 17 ms instead of 10 and 7, on a noisy host.

With 20,000 workers on one quiet machine, in three alternating runs of `bf51170a` and 0.7.0, the stores took 0.82 of the time, and the median acknowledgement 48 ms instead of 31.

## On separate machines

Each figure is the sum of a machine's stores, on three machines. The runs had different hosts.

| Load | `91b8c2dc` | `06dd794e`, with the changes above |
|---|---|---|
| 4,550 a second, two cells, growing stores | 227, 184, 245 | 257, 185, 229 |
| 14,000 a second, three cells, growing stores | 131, 127, 143 | 131, 144, 149 |
| Reused packs, at 14,300 and 17,500 a second | 116, 108, 127 | 79, 100, 104 |

In the first row the appliers took 24% more time in the second run, so its hosts were probably slower. In the last row the higher rate explains part of the difference.
Commits fell from 200 a second and store to 68.

**The only comparison on the same machines** was with 0.7.0, at 4,540 a second in one cell, with half of the cores idle: 182, 157 and 192 µs, against 196, 148 and 171. That is 3% less, although
the median acknowledgement took 90 ms instead of 57, of which the two intervals explain about 15. **So my guess that fixed costs per put and per commit dominate there was wrong.** The event loop's time did not change. It is lower on a saturated machine
at the same rate per store (80 µs against 110), which suggests that it wakes for each packet, with cold caches.

A cell's rate cannot tell an idle machine from one that three cells saturate, but latency can. The write interval now stays within 1.5 times a write's latency, and the commit interval is twice a commit's duration, from 5 to 15 ms.
In those runs a write took 10 to 17 ms on idle machines and 30 to 40 on saturated ones, and a commit 1.3 to 2.6 ms and 3.5 to 7. The tables predate this rule.

## Tried without enough gain

| Idea | Result |
|---|---|
| Kernel TLS | These kernels lack it |
| Frames encrypted by `cryptography`, which has a newer OpenSSL | 3.9 µs for 16 KB against 5.6. That and fewer copies could save about 12 µs, but it would replace TLS by a record layer of our own. Not built |
| AES-128 | 7% of the cipher's time, and Python cannot select it for TLS 1.3 |
| The event loop sleeps for 4 or 9 ms at a time, so that it wakes less often | 136 and 125 against 149; with 19 samples a put, 113 and 101 against 114. It delays every put and read |
| It sleeps only from one commit until shortly before the next (`e47e0ecd`) | 196 against 196, 175 against 176, 205 against 210; once 114 against 124. Senders were paced to deliver one packet at a time, as a tunnel does. The host was saturated, which may hide a gain |
| `SO_RCVLOWAT` while a frame is partial (`ab8e6d74`) | 203 against 196, and 180 against 176, in the same runs |
| `O_DIRECT`, to avoid the page cache | Not built. Each of the learner's reads would go to the disk |

## The verifier

Its profile is flat too. With `cpu-cost`, the workload's own model of audits and scores, with its history, is about a third of the interpreter's time, and no function of the verifier has over 2%.
It has its own machine, of which it used 1.8 cores, so I left it.

## What stands in the way

Per-byte work is 45 of the remaining 80 to 100 µs. The rest is spread over about 60,000 Python calls a second and their wake-ups.
In one run at 14,800 a second, the limit was elsewhere: two machines' disks completed 2 to 6 requests a second for 4 and 40 s, with no compaction running.
