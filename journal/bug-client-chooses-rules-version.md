# The leader logged any rules version that a client named

**Found by** an independent model tester of the core, in the change that introduced rules versions.

**How it showed.** A client with a gateway's secret submitted an envelope with `rules_version` 3, and it was committed. That selects 0.4.0's
audit draw and rewrites reputations; 4 turns off every later rule.

**Cause.** The leader logs a client's bytes, and checked only the origin.

**Fix.** It refuses any version but its own. The state that replaces an ended run also keeps the version, so that the rest of that entry has it.

**Tests.** The last two of tests/unit/exchange/test_late_commands.py.
