# An account's move did not end after a restore

**Open, and seen once.** Found by the history check at `b68863cc`, beside the full test suite:

```
python tests/history_check/check_promises.py --quiet-versions 2 --seed 5301 --duration-s 240 --workers 20 --tls --cells 2 --run-changes restore,from_version
```

**How it showed.** Six violations of C7, and no other, in 48,524 acknowledged samples. An account was still moving from version 57 to at least 70, with no pending check that the checker knew.
Its `account move` had been killed during a partition. A restore and a recovery with `--trust-disk` followed, and cell 0's verifiers then restarted.

**Cause.** Unknown. The move may be stuck, or the restored ledger may have had a check that the checker took for ended. The history was not kept.

**Second run.** The same command drew other faults, and had no violation of C7 in 57,000 samples. It had five of `lenient_host`, which is the open part of [bug 232](bug-232-lenient-host-passes-forgeries.md).

**Tests.** None shows it yet.
