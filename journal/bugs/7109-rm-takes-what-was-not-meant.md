# 7109 and 7110: `tess rm` removed what its user had not meant

**Found by** an independent model tester of 0.9.0. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 7109 | A task was named `1.5`, and `tess rm 1.5` removed job 5 of task 1. | Commands took the word for a number, and the leader took it for a name. | Both use one rule, and the leader refuses such a name at submission. |
| 7110 | `tess rm fit fit` removed both tasks of that name, unasked. | It asked only if there were more tasks than words. | It asks whenever one word names several tasks. |

**Cost.** A script that names tasks by a bare mass or year needs a letter in the name. Tasks that 0.9.0 accepted keep such names, and are chosen by their numbers.

**Test.** `TestNamesPatternsAndStatesSelectTasks`.
