# A slow step cancelled `account move`

**Found by** a model's review of the project's records.

**How it showed.** On a slow machine, one long step or 4 s without a report from the destination cancelled the move. A move that was resumed from a backup had no
command to report that.

**Cause.** The stalled step may be waiting for the stopped machines, and cancelling was the only way to let them work again.

**Fix.** The move is suspended instead, and stops the machines again at the next version, or when the destination reports. It is cancelled at the fourth
suspension, since steps that need the machines would otherwise stall for ever, or once the destination has been silent for 60 s.

**The race that never finished** is not reproduced. `python -m tests.integration.promises.cell_races` with five rounds and seeds 1 to 19 finished and passed its
checks each time, in 45 to 74 s on six shared cores. The original run had a load of up to 127, and repeated every move that a slow step cancelled, which may explain it.

**Tests.** `test_move_completes_after_a_slow_step` and the two that follow it in tests/unit/exchange/test_cells.py.
