# `export` failed if one store had just stopped

**Found by** an independent model tester of the operator's tools.

**How it showed.** With payloads that retention had deleted, pause one store and run `rollex export` at once. It exited with 1 after 10 s.

**Cause.** A read takes a blob for deleted if every store that it asks lacks it, and leaves out a store that its node reports as unready. It read the statuses once, and
a node reports a silent store only after 3 s. `sample show`, `ban verify`, `weights export`, `backup create`, the compactor and the verifier's control samples share that code.
Reads of blobs that exist were not affected.

**Fix.** A read that times out reads the statuses again, and is repeated if they name another store.

**Cost.** That read takes its timeout once more.

**Tests.** `test_read_succeeds_if_a_stopped_store_is_reported_only_after_it_began` in tests/integration/store/test_deleted_blobs.py;
tests/reproductions/operator/export_fails_when_store_stops.py.
