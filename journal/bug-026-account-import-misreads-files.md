# `account import` silently misread three kinds of file

**Found by** an independent model tester of the operator's commands.

| File | Result | Cause | Fix |
|---|---|---|---|
| A quoted comma in a column's name | Later columns were shifted: 1,000 machines in place of 3 | The header was split with `str.split`, and rows with `csv` | `csv` reads both, so a name may also have a line break |
| An unclosed quote | All later rows were dropped | The reader was not strict | It is, and the error names the line on which the row begins |
| JSONL with `account` and `name` | The alias won | Keys were merged in a dict | Two keys for one column are refused, as in CSV; so is a repeated key |

**Cost.** A cell with text or a space after its closing quote is now refused with its line.

**Test.** New cases in tests/unit/admin/test_account_files.py.
