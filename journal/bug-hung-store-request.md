# A hung read never expired while its store answered others

**Found by** a model's review of the fix for [slow links](bug-062-slow-links-repeat-transfers.md).

**How it showed.** In a test with scripted stores: one never answers a read, and the other refuses it once. While reads of an absent blob kept
the first store's connection busy, the second store was never asked again.

**Cause.** A call's timeout counts from the connection's latest progress, which any reply renews.

**Fix.** A reply to a later call shows that the store has received this one. The call expires once the store answers a call that began a whole timeout after that.
A slow link cannot cause this, since it keeps the order of frames.

**Cost.** None.

**Test.** tests/integration/store/test_hung_requests.py.
