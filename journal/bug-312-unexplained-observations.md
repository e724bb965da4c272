# Six observations are unexplained

**Not reproduced.** Listed by a model reader of the journal.

Three are in [unexplained-observations.md](unexplained-observations.md). The others:

- Two history trials with the large-state paths missed their final wait for ten versions.
- Three suspected forgers in a cut-off cell were not banned within 25 s, and a new cluster once had no quorum for 90 s. A cut-off cell never timed out a dead verifier (bug 336), which may explain the first.
- Acknowledgements stalled for 1 to 6 s at unrelated times. A run that lowered `max_tokens` banned its workers; 23 minutes of random faults with such changes did not repeat that.

Their original seeds and sizes have not been run again. On a machine with a load average above 100, one later history had two command timeouts of 60 s and a recovery of 91 s, which is also unexplained.
