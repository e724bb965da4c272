# Over a link with a round trip above 1 s, no client found a leader again

**Found by** an independent model tester of cells.

**How it showed.** Training went on over a round trip of 1.2 s, until that cell's leader restarted. No version followed in 94 s.

**Cause.** The search gave each status request 1 s, and a connection ended after 2 s of silence.

**Fix.** The request's timeout doubles after each miss, and both timeouts follow the last reply's round trip, up to 16 s. Doubling the silence timeout too would delay the reconnection after every partition,
so a second connection with a long one measures the link instead.

**Left.** `rollex status` still gives each node 1 s, and a blob store's connection ends after 4 s of silence.

**Tests.** `test_client_finds_the_leader_over_a_slow_link`.
