# A gateway's memory and full collections

## Problem

In `registry` a gateway machine's peak RSS rose from 2.3 GB with 0.2.0 to 3.3 GB with 0.3.0, and had not levelled off.

## Method

A reduced `registry` on one 8-core AMD EPYC virtual machine: 2,667 TLS workers on two gateway processes, with ten times the
workload's churn. One gateway is killed for 20 s every 300 s, so the other doubles its workers and then gives them back. The
table has that process's RSS just before each kill. Each row is one run, and adds to the one above. The machines were too busy
for their latencies to count.

| Variant | MB at 5 min | 10 | 15 | 20 | Python heap blocks at 15 min (thousands) | Full collections after the first |
|---|---|---|---|---|---|---|
| 0.3.0 | 467 | 909 | 1,086 | 1,354 | 919 | One, of 721 ms |
| The gateway's own TLS transport | 263 | 407 | 527 at 14 min | Stopped | 1,118 at 14 min | None |
| A removed member drops its connection | 269 | 405 | 519 | 620 | 1,035 | One, of 988 ms |
| A closed WebSocket has no reference cycle | 217 | 316 | 322 | 341 | 634 | None |
| The same on another machine, with a chunk cache of 4 MB | 210 | 311 | 318 | 340 | 638 | None |

RSS is now constant between failovers. It is a high-water mark, which the second, third and fourth failover still raised by 6
to 22 MB, to 359 MB; 0.3.0 reached 1,591 MB. Workers returned more slowly from the later ones, so presumably more of their
TLS buffers reached full size. I did not run until that mark stopped rising.

10,000 idle TLS workers take 477 MB instead of 555.

## Three causes

### uvloop's TLS buffers

Each connection allocates 256 KiB and touches little of it. But glibc takes it from the heap, presumably from pages that
earlier allocations made resident. The two `MemoryBIO`s also keep the size of the largest read and write. With a constant fleet
the process grew by 40 MB a minute.

`gateway/tls.py` reads through the event loop's one shared buffer, and puts at most 16 KiB into a BIO. Server CPU time per
exchange in µs, on one core, from one of three runs that agree within 15%:

| Bytes received, sent | uvloop | Slices of 4 KiB | 8 KiB | 16 KiB |
|---|---|---|---|---|
| 200, 20 | 39 | 19 | 19 | 19 |
| 16,100, 20 | 27 | 36 | 30 | 28 |
| 60,000, 20 | 70 | 111 | 88 | 76 |
| 100, 262,144 | 207 | 346 | 506 | 479 |
| The same with `writelines` instead of one joined write; one run | 210 | 336 | 321 | 255 |

So bulk weights cost a fifth more. A whole gateway's CPU time did not change measurably. Internal connections are few, and
keep uvloop's TLS.

### Members in statistics

The manifest lists 64 deltas. Each has a `Distribution`, whose counters refer to departed members, and through their `send`
to the whole connection. With heavy churn, a process with 445 workers had 516 channels. This made no clear difference to RSS.

### A cycle for every orderly close

aiohttp sends a close frame after the handler returns. The transport is closed by then, so it stores the error, whose
traceback refers to the WebSocket. Each worker that rebalanced left about 80 KB until the next full collection. 0.3.0 added
rebalancing and made those collections rare, which probably explains the regression.

An aborted connection cancels the handler and leaves no cycle. That is why the search in registry.md found none, nor did my
first two. I also blamed the chunk cache. `gc.DEBUG_SAVEALL` in a gateway after a failover named the frames.

## The pause at a failover

A full collection ran whenever the heap had doubled, which a failover causes. It took 126 to 168 ms in 9 of 12 failovers
without TLS. The limit now grows by 250 blocks for each added worker, and 42 such failovers had no full collection.

Cycles are still bounded by twice the expected heap. The collection every 30 minutes remains, with its pause, because a few
blocks in a cycle can hold many bytes.

## CPU time

In the last variant's steady state, the profile is flat: 25% the event loop with its reads, 17% socket writes, 13% OpenSSL,
4% reads of cached chunks, and 2% each for signatures and young collections. I changed nothing for it.
