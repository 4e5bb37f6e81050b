# 8300 and 8437: a skim's file with no columns spoilt the reading of the others

**Found by** the models that fixed and tested the skims. **Fixed.**

**How it showed.** Two jobs whose function returned only `None` came first, and `hadd` exited 0 with an empty tree (8300). pyarrow raised an error after an empty first job with a column `[]` (8437), and gave no columns after one with none.

**Cause.** Both read every file by the first one's columns. A job cannot know the columns that other jobs will have.

| Way | What goes wrong |
|---|---|
| A file with no tree | `hadd` is right, but `--entries` refuses it, and RDataFrame fails on the chain. |
| No file | A friend needs one for each input, also for an empty one. |
| Refuse such a skim | The manual offers `None`. |
| Set every empty job's file apart | Scripts that open each job's file would break at an everyday case. |
| **Name the file `NAME.empty` if the job has neither events nor the type of every column** | Chosen. A pattern for the skim's files does not match it. The leader [had to learn of it too](8800-8802-takers-of-files-with-no-columns.md). |

The pilot takes a merge's result under that name only for a task that has `tess-record.pickle` among its outputs.

**Tests.** `test_the_files_of_a_skims_name_are_read_whole_after_jobs_that_knew_no_columns`, `test_empty_skims_are_files_that_the_next_map_passes_over` and `test_a_friend_may_fail_on_a_file_with_no_events`.

**Cost.** A script that opens such a job's file by the skim's name fails. A pilot of 0.9.0 fails such a job for its missing output.

**What is left.** A Parquet job that has events, and a column whose lists are all `[]`, still has no type for it, so pyarrow raises an error if that file comes first.
