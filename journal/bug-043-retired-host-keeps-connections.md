# A compromised ledger host got every new sample after the documented procedure

**Found by** an independent model tester of the operator's commands.

**How it showed.** After `prepare-root`, `rotate` and `retire` without that host, its unchanged store still received all 464
later samples, and its replica went on applying the log.

**Cause.** Only the server's end of a connection checked whether its secret had been retired. The compromised host is the
server of every connection to it, and keeps the old secret.

**Fix.** `RpcClient` makes the same check each time that it tests for silence, so within a fifth of its silence timeout. Every
internal connection uses that client. A retired certificate needs no check of its own: a CA is only ever retired together with the
secrets that its certificates' hosts had.

**Test.** `test_client_drops_a_server_that_has_only_a_retired_secret` in tests/unit/transport/test_rpc.py.
