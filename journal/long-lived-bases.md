# Long-lived bases and merged deltas

## Problem

0.6.0 stored a snapshot every 16 versions and kept two, with 64 deltas. A snapshot lasted 16 minutes at 30 s a step, and
14 GB take 19 minutes at 100 Mbit/s, so the median home link never finished. A machine that was away for 32 minutes
needed a whole snapshot, and the mean absence is estimated at 62 hours. Peers served snapshots only from a second copy in memory.
