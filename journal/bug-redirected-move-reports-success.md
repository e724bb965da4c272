# `account move --to 1` reports success for an account that went to cell 2

**Open.** It has no test yet.

**Found by** an independent model tester of the operator commands.

**How it showed.** With three cells, run `--to 2` while `--to 1` waits for the account's samples. Both exit with 0, in 2 of 2 runs.

**Cause.** `begin_moves` overwrites the destination, and `move_accounts` checks only that the account has left cell 0.
