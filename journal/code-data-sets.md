# Published code data sets

**Problem.** None of eight usual layouts loaded: `python` had no tests of standard input, of calls or of pytest. A file was read whole, and parsed twice.

## Running cases

All times are for 50 trivial cases, on a busy machine.

| Option | Time | Result |
|---|---|---|
| A sandbox for each case | 3 s (60 ms each) | Too slow |
| A fork for each case, which ends through the interpreter's exit | 0.53 to 0.68 s | Exact, but finalization writes to every shared page |
| A fork that ends with `os._exit` | 0.20 s | Loses the output of `atexit` handlers, threads and unflushed files, all common in contest code |
| **A fork that joins threads, runs `atexit`, clears the program's globals and flushes** | 0.24 to 0.34 s | Chosen |

The server never compiles the program, so it needs no filter of its own, and each child gets the filter of a program under source tests. A child's input is a sealed `memfd`, because
`os.read(0, os.fstat(0).st_size)` reads nothing from a pipe. Its output is a `memfd` under `RLIMIT_FSIZE`. A program can probe that limit, so a limit of twice the expected length would tell `YES` from `NO`: it is the same
for all cases of a problem, in steps of 8 MB.

Calls could have been asserts under the existing harness. That puts the expected values into the sandbox, and shares a program's state between cases. They are JSON instead, so a result has no `__eq__`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| pytest | Mount pytest; **a subset** | pytest needs writable files. KodCode's 232 demo rows use only `raises`, `approx` and `main`. The subset agreed with pytest on 580 of 584 programs; the tests of the other four lack an import, which the loader adds |
| LeetCode's imports | Star imports; **import each name that the program reads and never binds** | The first replaces `pow`. Scripts and pytest modules get none, as in plain execution |
| Float tolerance | Every number; **only in a problem with a fraction among its outputs, and never between integers** | A relative 1e-6 would accept 1000000001 for 1000000000, and `2.0` for `2` |
| A prompt that allows an error above `float_tolerance` | Ignore it; **use it** | 35 of CodeContests' 206 rows with fractions state 10^-4 or more, and a judge accepts such programs |
| Several correct outputs | Reward the listed one; **skip the row, by phrases of its prompt** | The first trains a model to guess the setter's tie-break. 661 of CodeContests' 3,576 rows have a phrase. `keep_multiple_outputs` keeps them, for comparisons with published figures |
| Cases that Codeforces truncated | Keep; **omit the case** | About 450 of the 6,128 rows of rllm's Codeforces file have one, which no correct program passes |
| Comparing results | Decode both; **compare JSON tokens** | A wrong result of 60 MB grew the scorer by 1,233 MB, and now by 204 MB. Decoding output as Latin-1 where ASCII is expected took 573 MB to 204 MB |
| APPS's result in a list | Accept both forms; **unwrap if all results of a plain function are wrapped** | The first rewards `[3]` for 3 |
| `ListNode` in LeetCodeDataset | The program's class; **the tests' class** | The tests build the expected list, so a program's constructor would see it |
| LiveCodeBench's pickle | A restricted `Unpickler`; **`pickletools.genops`** | It executes nothing, and one string needs no more |
| Streaming a JSON array | A new dependency; **`raw_decode` on a buffer that doubles** | The standard parser also reads the `Infinity` in APPS's tests |

## Wrong guesses

- I expected APPS's call rows to be clean. In 166 rows each string argument includes its quotes, so a correct program gets other input than the statement shows. They are skipped.
- One copy of LiveCodeBench in rllm's history has another problem's calls among each row's tests. A row that mixes kinds is now malformed, so that file is refused.
- I took agreement on KodCode for agreement with pytest. Of 26 modules written to differ, the subset gave 1 to a wrong program in 15: nested classes, metaclasses, wrapped functions, conditions of marks, teardown functions, and tests that are named but never called. It now collects by pytest's rules.
- Three of the ten solutions of one APPS row scored 0, which I took for its several correct outputs. They have `return` outside a function, so the loader now tries other solutions.
- A KodCode test used `__file__`, which was taken for a name of the program.

## Costs

- All cases of a sample share 50 s, so a correct program with 200 cases of 0.3 s scores 0. `max_test_count` avoids that.
- Skipping the rows that need a checker costs 18% of CodeContests, 3% of APPS and 2% of LiveCodeBench. The phrases also match a few rows with one correct output.
- Checking solutions takes 0.2 CPU seconds for a KodCode row, so about a day of CPU time for 450,000 rows. `check_solutions = false` skips it.
