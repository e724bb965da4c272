# A glob found nothing under a directory such as `data [v2]`

**Found by** an independent model tester of first use.

**How it showed.** `data [v2]/*.jsonl` failed with "No such file".

**Cause.** The whole path was a pattern, so the brackets were a character class.

**Fix.** The longest prefix that is an existing directory is escaped.

**Tests.** `test_an_existing_directory_is_no_pattern`.
