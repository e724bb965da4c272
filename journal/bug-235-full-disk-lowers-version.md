# A worker installed an older version after a full disk and a restart

**Found by** an independent model tester who checked clients' histories against the promises.

**How it showed.** The installed versions were 3, 2, 3, 4, 5, 4, against P3a.

**Cause.** `save_highest_version` logged a failed write, and the worker used the version as if it were stored.

**Fix.** It returns only once the version is durable. So that a full disk does not stop the worker, the file is created when the run is opened, and overwritten in place if it cannot be replaced. A new run on a full disk takes an earlier run's file. The trust state and the month's downloads are overwritten in the same way.

**Rejected.** Installing nothing below the first manifest after a start: that manifest may come from a gateway that lags.

**Cost.** Where an overwrite needs space too, as on Btrfs or APFS, a worker with a full disk takes no new version until there is space. A first change of trust on a full disk is only in memory until then.

**Tests.** The two on versions in tests/unit/worker/test_disk_faults.py.
