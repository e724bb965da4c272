# After an outage, a gateway uploaded its backlog for ever

**Found by** an independent model tester of storage.

**How it showed.** Two stores behind a link of 100 Mbit/s were paused for 50 s. Afterwards the link stayed full, and nothing was acknowledged.

**Cause.** Eight concurrent writes of 256 payloads each took longer than the 10 s for which a write's first receipt lasts. All were refused, and
queued again in batches of the same size.

**Fix.** A write has at most 512 KiB, or one payload. It is then a single request, whose receipt dates from its end, and its reveals are submitted at once.

**Elsewhere.** Bulk receipts last 300 s. The compactor repeated a page for ever if its bundles took longer, so it now stages them as the learner does. The learner did the same
if one put of 16 MiB took longer, below about 1.4 Mbit/s. After such a put it now sends that put again, and stages each blob separately. Both were found by reading; see tests/unit/learner/test_staging.py.

**Cost.** More writes for large payloads: a gateway process has at most 4 MiB in flight, unless single payloads are larger.

**Test.** `test_backlog_drains_over_a_slow_link_without_expired_receipts` in tests/unit/gateway/test_intake_queue.py.
