# Commands did not find an account under the name that created it

**Found by** an independent model tester.

**How it showed.** After `invite create --account` with a decomposed accent or a double space, `ban add --account` with the same text
said that there was no such account. So did `ban remove --account`, `account machines` and `account move`.

**Cause.** Only `invite create` and `account import` normalized a name.

**Fix.** The four commands use the normalized name, unless an account has exactly the given one. Normalizing always was rejected:
a name that a volunteer chose is stored as it is, and could then not be banned.

**Cost.** One listing of a cell's accounts for each name that is not in normal form.

**Test.** `test_commands_normalize_an_account_name_unless_it_exists` in tests/integration/cluster/test_accounts.py.
