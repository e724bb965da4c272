# A moved machine downloaded weights and problems after its ban

**Found by** an independent model tester of cells.

**How it showed.** A machine kept its token and one pinging connection in cell 0. After its move and its ban, that gateway still served new versions,
and announced each on the connection.

**Cause.** Tokens last for the run, and cell 0 refused only IDs with an active ban there. A moved machine's ban is active only in its new cell.

**Fix.** `ListBanChanges` reports the ID from before a move as banned, whether or not the machine is. Gateways then refuse its token, and end its connections
with the ledger's own refusal, `unknown_session`, so an honest worker reconnects and is sent to its cell.

**Left.** Another cell accepts a relay token of a banned worker. Such a token is for one file, which the worker was granted before its ban.

**Test.** `test_gateways_of_cell_0_learn_to_refuse_the_id_from_before_a_move` in tests/unit/exchange/test_moved_machines.py.
