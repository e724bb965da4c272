# When the bandwidth cannot keep everyone fresh

## Problem

`home-15gb` has a ceiling of 0.68 (`benchmarks/delivery_ceiling.py`, derived before any tuning), which ignores routers. In
`benchmarks/mesh_simulation.py`, with 500 of its machines, the old mesh kept 0.19 of the capacity fresh. Everyone fell behind together:
no uploader asked for the newest delta, so the operator seeded nobody, and no machine could get ahead.

## Changes

Single simulations with 500 machines, which differ by about 0.02 between repeats. The changes are cumulative, so the gain of each alone is not known.

| Mesh | `home-15gb` (ceiling 0.71) | `home` with 14 GB (0.80) |
|---|---|---|
| Before | 0.19 | |
| Stale uploaders forward pieces, values last while stale, and links follow rank within the supply | 0.30 | |
| The operator seeds forwarders, and late workers lose their links a step sooner | 0.50 | 0.53 |
| 32 pieces instead of the 10 of the scaled delta, seeds within 15% of the egress, and piece times that carry over | 0.48 | 0.66 |
| 64 pieces | | 0.68 |
| A supply for each kind of router | 0.50 | |

`home-7b` went from 0.90 to 0.93. No gain came from assuming 95 or 100% of the offered rates (0.47 to 0.49), 20 receivers for each source (0.49),
more seeds (0.47), forwarding for two receivers (0.49 to 0.50), or a higher value for uploads (0.50).

## Results

The workloads confirm much less: 0.427 for `home-15gb`, and 0.589 for `home` with 14 GB, against 0.570 before. Both runs were void, and both
miss their targets. The old mesh has no valid run of `home-15gb`. An earlier state, without the supply plan, gave 0.613 with 14 GB on 1,000 machines, also void.

In `home-15gb` the uplinks are 59% busy, and the fresh machines have little lag, so the plan serves too few. In simulation, the workers that a larger plan
adds fall behind although uplinks are idle, and the cause was not found. A fifth of the supply cannot punch and reaches only open ports.

## Found on the way

An overloaded start failed nearly every punch, and the gateway then treated the whole fleet as unable to punch for good: efficiency 0.18. Workers now try again.

## Not built

One mesh across gateway processes was not measured again; see [home-swarm.md](home-swarm.md).
