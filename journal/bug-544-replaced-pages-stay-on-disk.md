# Replaced archive pages stayed on the disks for 300 s

**Found by** an independent model tester's script for [bug 431](bug-431-tiny-samples-exceed-disk-limit.md), which still reported peaks of 106 and 108 MB against a bound of 105.

**How it showed.** With samples of 4 tokens at 2,000 a second and `disk_limit_mb = 60`, each store held its 48 MB for 200 s. It then grew to 65 MB in 150 s, while the ledger listed 47 MB of blobs. The script fails only if a full log coincides with that: the run that was measured peaked at 92 MB.

**Cause.** Once records take a quarter of the blobs' share, pages are reduced and merged into volumes. The ledger released the old blobs, but did not revoke their bulk receipts, so the stores kept each until 300 s after its upload. Weights, checkpoints and merged payloads already had that revocation.

**Fix.** `replace_record_blobs` serves all three replacements. It revokes the old blobs' receipts, and refuses an upload whose receipts are revoked. Readers already followed a page that was replaced during their read.

In the same run, the stores stayed at 50 to 52 MB for 400 s, and a node's files peaked at 90 MB, of which up to 39 MB were log and snapshots. All 743,002 acknowledged samples were read back correctly.

**Cost.** The state has one entry of about 45 bytes for each blob that was replaced in the last 300 s.

**Test.** `test_receipts_of_replaced_records_are_revoked` and the two after it in tests/unit/exchange/test_volumes.py.

The simulation's `RevocationChecker` did not count pages among the blobs that the ledger holds, so it saw no release of one, and seed 6 failed. It now counts them. It still requires a release after the receipt, and that the ledger refuses the receipt.
