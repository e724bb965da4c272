# Searches for a step that cannot be filled, and for a key that takes more than its share

## Problem

The random histories checked that no entry raises. Nothing checked, for all settings, that training can go on afterwards, or how far one key moves the cell's estimates.

## Design

`--check liveness` repairs nothing that a history has left, except two stops that an operator has asked for: every verifier host retired, and weight on held-out sets alone.
Its learner claims nothing until the ready groups fill the step, since one that seals in parts hid a stall before. After six steps the fleet vanishes with its leases, and one in the other cell must finish six more.

`--check hostile-key` runs one seed twice. The key declares 4 to 1,024 slots, takes 0 to 20 s, sends the smallest or the largest samples, and may repeat `hello` without and with its leases. All its checks end in errors, doubts or mismatches.
