# References in a separate file

## Problem

A problem set was one file, decoded in every process. With 300 MB of tests, a worker and a verifier each grew by about 330 MB. Published code data sets have several GB.

## Options

| Option | Why not, or result |
|---|---|
| One blob per reference | The ledger keeps a record of each blob in memory, and a set can have a million rows |
| One file in the usual chunks of 4 MiB | A read of 10 kB would cost 4 MiB |
| **One file in chunks of 128 KiB, or 1/16,384 of the file** | Below |
| A size threshold alone | 450,000 references of 1.5 kB would stay in every worker. A total of 16 MiB also leaves small sets as they were |
| A cache on the verifier's disk | It needs a directory and its cleanup. A miss is one read from a store, so memory suffices |

References stay compressed in the verifier, and only the scoring process decodes one. The learner's temporary file is read with `read`, since the pages of a mapping count as resident.

A restarted learner used to load the source again and compare it. That would add the whole loading time to each restart, so it now trusts the stored problems of such a set.

## Result

5,000 references of 1 MB, which compress to 2.5 GB, on a local cluster with one worker and a test environment. One run, on shared cores.

| | |
|---|---|
| Creating the run | 69 s |
| A learner's restart | 0.2 s |
| Peak resident memory | Verifier 204 MB, learner 182 MB, worker 131 MB, others under 100 MB |
| Rewards | All 1,888 samples were scored with their own reference |
