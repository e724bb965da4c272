# The baseline

The tag `baseline` is commit `56d3fa807d2e295cdbbd3d3f2c236aeab31460c2`, the first at which a clean
checkout ran both the demo and `rollex bench saturate`. (The work tree had run both a few minutes
earlier, but the commits before this one lack a module that the CLI imports.)

Measured on a 32-core AMD EPYC virtual machine with one ext4 disk, at a load average of about 30 from
other work, one run each:

| Command | Result |
|---|---|
| `rollex up --temporary --steps 100 --cheat fake-score --cheat forge-tokens --json` | Accuracy 28.6% to 73.5%, 25,600 samples, largest lag 4, both cheats banned; 90 s, 155 CPU-seconds |
| `rollex bench saturate --duration-s 10 --json` | `consumed_per_s` 5,591, `ack_p50_ms` 1,113, `ack_p99_ms` 1,978, `error_count` 0 |

The baseline is not a naive first draft. It already has group commit, batched commands, a separate
blob plane and several gateway processes, because the earlier bake-offs had settled those. So ratios
to it measure tuning, not architecture. docs/performance.md has the comparison on a quiet machine.
