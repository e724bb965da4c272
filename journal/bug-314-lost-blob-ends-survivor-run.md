# One lost blob that the run did not need made `--from-survivor` drop the run

**Found by** an independent model tester who followed other testers' leads.

**How it showed.** With one flipped bit in an old checkpoint or in a ban's evidence, the survivor's backup had no run and none of its 976 records. Separately, a cell that was added and never started made the command fail.

**Cause.** Any missing blob ended the run. `backup create` failed for good on the same blobs. The command also wanted a log from every listed cell.

**Fix.** exchange/backup_losses.py removes only what refers to a lost blob: a kept checkpoint, a ban's payload or weights, the weights of a pending audit, or a page or volume of records.
The run ends only if the latest weights, the checkpoint, the problems or the batches since the checkpoint are incomplete. Both commands use it and print each loss.
`backup create` takes a blob for lost once two attempts have missed it while the ledger listed it, and first preserves a previous backup that has it.
A cell of which cell 0 has not heard, and of which no node gives a log, is left out with a notice. `--skip-cell` abandons a lost one, as in `backup create`. A diverged node is not asked for its files.

**Rejected.** Leaving a lost page's address in the state: compaction needs a blob for every page, and every export would fail. It becomes an empty page with a digest of its own, of which exports and reports warn.
`ban report` stays safe, since it counts the samples that it cannot list as trained on before every checkpoint.

**Cost.** The survivor's backup also reads the blobs of samples in flight. An archive page has a third format, which only such a backup writes.

**Tests.** tests/unit/exchange/test_backup_losses.py loses each blob of a run in turn. The last two of tests/integration/cluster/test_survivor_recovery.py use real processes.
