# A new cluster overwrote another's signing key

**Found by** an independent model tester of first use.

**How it showed.** `rollex up --temporary --config FILE`, with an absolute `credentials_directory` in the file, replaced five keys of the running cluster, which never started again.

**Cause.** The check looked at the default directory, and the keys went to the configured one.

**Fix.** The configured directory is checked before any write, and again under its lock. `generate_keys` replaces no file. A new local cluster also refuses a `data_directory` that has ledger nodes.

**Cost.** None.

**Tests.** The last two of tests/unit/cluster/test_interrupted_commands.py.
