# `weights export` wrote model files that were not the run's

**Found by** an independent model tester of clients and connectors.

**How it showed.** The model's `config.json` changed during a run, as it does when a branch on the Hub moves. The exported directory had the new file, and gave other logits.

**Cause.** The command loaded the policy on the operator's machine, and never compared its fingerprint with the run's.

**Fix.** It refuses to write a directory if they differ. The ledger keeps the fingerprint between two runs.

**Limit.** If 0.5.0 ended the run, the fingerprint is gone, and the command only warns.

**Cost.** A directory also needs the run's minor release of `transformers`, which the fingerprint covers. A `.safetensors` file needs neither.

**Tests.** `test_exported_directory_loads_with_from_pretrained` in tests/integration/cluster/test_new_run.py; tests/reproductions/rewards/export_uses_changed_model_files.py.
