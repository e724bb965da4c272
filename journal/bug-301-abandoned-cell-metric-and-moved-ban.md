# A metric stayed 0 after `cell abandon`, and `ban remove` denied a ban

**Found by** independent model testers of the operator's tools and of cells.

**How it showed.** `rollex_cluster_serving_nodes` was 0 in a healthy cluster. `ban remove` with a moved machine's old ID said that it was never banned.

**Cause.** The minimum included the abandoned cell. The command looked only in the cell of the given ID.

**Fix.** The metric skips abandoned cells, and the command uses the machine's latest ID.

**Cost.** None.

**Tests.** The last of tests/unit/admin/test_voters.py, and the first of tests/integration/cluster/test_account_moves.py.
