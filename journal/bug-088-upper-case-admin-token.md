# An `admin-token` in upper case opened nothing

**Found by** an independent model tester of the operator's commands.

**How it showed.** Prometheus sent the file's content, and got 401 from `/metrics`; the dashboard answered the same.

**Cause.** The server parsed the digits, printed them in lower case, and compared text.

**Fix.** The comparison ignores case, in the one function that both use.

**Test.** `test_admin_token_works_as_it_is_written` in tests/unit/cluster/test_own_authority.py.
