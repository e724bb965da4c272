# A null argument of a tool call is dropped from a Parquet file

**Open.** Found by a model reader of the manual's limits.

**How it showed.** A call with `{"query": "a", "limit": null}` reaches the chat template as `{"query": "a"}`. JSON Lines keeps the null.

**Cause.** A Parquet struct has the keys of all calls in the file, and stores an absent key as null. The reader drops those nulls, or each call would show the arguments of all others.

**No reader can fix it in general.** A null and an absent argument give files with identical bytes, as a test shows. Keeping the fields that are null in every call was rejected: it would add them to the calls that never had them.

**Tests.** `tests/unit/policies/test_parquet_nulls.py`. The expected failure has a single call.
