# Searches for a step that cannot be filled, and for a key that takes more than its share

## Problem

The random histories checked that no entry raises. Nothing checked, for all settings, that training can go on afterwards, or how far one key moves the cell's estimates.

## Design

`--check liveness` repairs nothing that a history has left, except two stops that an operator has asked for: every verifier host retired, and weight on held-out sets alone.
Its learner claims nothing until the ready groups fill the step, since one that seals in parts hid a stall before. After six steps a fleet in the other cell joins for six, and must then finish six more alone.

`--check hostile-key` runs one seed twice. The key declares 4 to 1,024 slots, takes 0 to 20 s, sends the smallest or the largest samples, and may repeat `hello` without and with its leases. All its checks end in errors, doubts or mismatches.

## Results

`liveness` found no stall in 240 seeds of 1,500 actions, nor in 480 seeds of its earlier forms. Those forms missed two planted stalls, so it now has a phase in which both cells supply the steps, and an unfinished upload that fills the disk.
Without the rule that one cell may fill an overdue step, 5 of 25 seeds with `max_lag = 0` on two cells stall. Without the open step's exemption from the disk limit, 3 of 36 seeds do.

`hostile-key` found bugs [445](bug-445-burst-ends-rejection-throttle.md) and [447](bug-447-full-step-throttles-honest-worker.md). Its bounds are about twice the largest changes in 60 seeds: a factor of 2.2 in the run's duration, 2 in the task limit and 1.4 in a mean.

It also found bug [449](bug-449-short-steps-throttle.md), which needs no key. The search was narrowed twice to avoid it; both are undone, and it now allows no honest throttle in any round. That form found bug [451](bug-451-rejected-payloads-set-mean-size.md).
