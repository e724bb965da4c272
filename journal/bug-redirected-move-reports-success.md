# `account move --to 1` reports success for an account that went to cell 2

**Found by** an independent model tester of the operator commands.

**How it showed.** With three cells, run `--to 2` while `--to 1` waits for the account's samples. Both exit with 0, in 2 of 2 runs.

**Cause.** `begin_moves` overwrites the destination, and `move_accounts` checks only that the account has left cell 0.

**Fix.** The command compares each machine's new cell with its own destination. The later command still wins, so that an operator can correct a mistake.

**Tests.** tests/unit/admin/test_redirected_moves.py; tests/reproductions/operator/redirected_move_reports_success.py.
