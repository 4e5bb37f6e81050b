# 8804, 8807 and 8809: three sound maps were slow or refused

**Found by** the model that tested the fixes of [`tess.Concat`](8431-8432-8435-concat-guessed-at-labels.md) and of [the verdict](8370-8372-8376-8511-8514-8516-the-verdicts-loose-ends.md). **Fixed**, and 8804 in part.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8804 | Joining 64 selections of 50,000 rows took 21.7 s of CPU, and 0.3 s in 0.9.0. | Each join had pandas hash and sort the places of all rows so far. | The level of places is given as a range, and the labels are hashed once. |
| 8807 | A function with `glob("*/gain")` was refused for a log that the script had removed. | Any name that had gone was taken for a folder that might have held a match. | The session notes which names were folders. A file must fit the whole pattern. |
| 8809 | Every checked map was refused under conda-forge's Python 3.11.3. Its 3.12.3 lacks the same name. | Those builds have no `os.O_PATH`. | The package has the number, which is the same on all its processors. |

**Tests.** `test_a_file_that_has_gone_counts_only_if_a_pattern_fits_it` and `test_a_python_that_was_built_for_an_old_c_library_can_check_a_map`. 8804 changes only the time, and `test_no_label_is_changed_and_no_row_shares_its_index` holds its answers.

**What is left.** That join now takes 4.8 s, on a shared machine. Each join still looks at all the labels so far.

**8922, a fault of the fix of 8807.** An independent model tester found that a file which had gone no longer counted for `rglob("**/gain")`, so a map that lacked it passed its check. The pattern has `**` twice in a row, and only the first was taken to match no folder. All now are. The test is `test_a_file_that_has_gone_fits_a_pattern_that_recurses_twice`.
