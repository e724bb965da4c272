# A client never retried a leader that had refused it

**Found by** an independent model tester of the operator's tools.

**How it showed.** The leader's certificate expired, and the trainer restarted. After the renewal it waited in `open_session` for ever, beside three healthy nodes.

**Cause.** The search for a leader dropped a node at its first refused handshake, and then waited for one of the two followers to lead. A client that already knew
the leader raised that one node's refusal instead.

**Fix.** The search keeps asking every node, and fails only while most of them refuse. A refused handshake with the known leader starts a search. The blob client already retried.

**Cost.** A few handshakes a second with a node that refuses, during a search.

**Tests.** tests/integration/replica/test_refusing_leader.py, and tests/reproductions/operator/renewed_leader_is_never_found.py.
