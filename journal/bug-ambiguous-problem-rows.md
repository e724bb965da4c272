# Problem files had the mistakes of bug 26

**Found by** the model that searched the problem readers for the account reader's mistakes.

**How it showed.** A row with two `answer` keys, or Parquet with two such columns, silently used the last. A null `reward_model.ground_truth`, or a
`reward_model.answer`, hid the row's own field.

**Cause.** The parsers keep a key's last value, and `reward_model` was merged over the row.

**Fix.** A key with two values and a repeated column are refused, except when a `python` run resumes. Only `reward_model.ground_truth` takes
precedence, as documented. The other two mistakes of bug 26 need CSV. 38 variants of a JSONL file showed no other misreading.

**Cost.** JSON is parsed twice at load.

**Test.** `test_reward_model_hides_a_field_only_with_its_ground_truth`, `test_parquet_with_a_repeated_column_is_refused` and
`test_a_bad_row_is_reported_by_file_and_line` in `tests/unit/environments/test_math_problems.py`.
