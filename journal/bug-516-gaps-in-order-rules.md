# `math` gave wrong rewards in six cases that its order and withdrawal rules cover

**Found by** an independent model tester of the environments, with model-written cases on the real programs.

| Case | Cause | Fix |
|---|---|---|
| After "the maximum and the minimum, respectively", `f(2) = 8, f(1) = 3` scored 0, and the swapped values 1. 0.7.0 was right | [Bug 463](bug-463-regressions-of-wording-rules.md)'s list of comparatives was short | It has the other words for extremes |
| After "Find (x, y)", `(y, x) = (1, 2)` matched `(1, 2)` | The names were dropped unread | Tuples are reordered to the names in the request |
| "8 meters in width and 3 meters in length" was read in the written order | Only a unit of two letters was skipped | Any word before "in" or "for" is |
| "The sum is 8 and the product is 3" scored 0 | A label needed four letters | Common words of three count, if the item has no longer one |
| A labelled box with `1{,}200` scored 0 | Any comma made it a list | Only one outside brackets does |
| "The answer is -3", or `\(4\)`, does not withdraw a boxed 3 | The rule knows only `$` and digits | **Undone** (df5d9962 has it): restatements such as `\(90^\circ\)` then withdrew correct boxes |

The same tester then broke the first form of three other fixes: any tuple of the prompt overrode an explicit request, a short label displaced a longer one, and a label after only the last box discarded the sentences' labels. 46,978 published texts had shown no change.

**Still open.** Those withdrawals, and an answer's own "respectively". Both are expected failures in `test_prose_counts_by_its_meaning`.

**Tests.** `test_names_and_labels_decide_the_order` and the two after it.
