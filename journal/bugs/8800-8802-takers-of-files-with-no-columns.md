# 8800, 8801 and 8802: the takers of a skim's outputs did not know of `NAME.empty`

**Found by** the model that tested [the fix of 8300](8300-8437-files-with-no-columns.md). **Fixed.**

**How they showed.** `tess merge` refused a skim of which any job had returned only `None` (8800, which that fix caused). `--input-task --gather` and `dataset add --from-task` still gave such files to `hadd`, which kept 0 of 2,000 events (8801).
An empty Parquet job that lacked a column, or had other types, passed, and pyarrow then dropped or cast that column in all files (8802).

**Cause.** Only the job and its pilot knew the name. The leader took the file for no part in a merge, and for an ordinary one everywhere else. The comparison of columns left out every empty Parquet job, though only those with unknown columns were set apart.

**The rule.** A file under the skim's name is always compared. Any other is a stand-in, which answers to that name, and which no job gets together with a real file, except as the friend of one input (`userapi/empty.go`).
So chains leave it out where its sample has another file, and `--gather`, `--with` and ([since 8930](8930-a-dataset-of-samples-mixed-empty-files.md)) datasets where there is any other. An extension of a dataset drops those of its base. A merge treats its job as one with nothing to merge.
`get` and deliveries copy it under its own name, which a pattern for the others does not match.

| Other way | Why not |
|---|---|
| Undo the fix of 8300 | `hadd` would lose events in silence by every route. |
| Put stand-ins last | A merge's job that has only those makes a file with no columns, under the real name. |
| Always leave them out | A friend needs one for each input, and a sample with no events would vanish from the next map's results. |
| Set every empty Parquet file apart | Scripts that open each job's file would break at an everyday case. |

**Tests.** `test_no_job_gets_a_file_with_no_columns_beside_another`, `test_a_friend_may_fail_on_a_file_with_no_events` and `test_an_empty_job_whose_file_has_the_skims_name_is_compared_too`.

**Cost.** A merge makes no file for a sample that has only stand-ins, and `TESS_INPUTS` does not list such a sample beside others.
A Parquet skim is refused if an empty job gives `np.array([])` for integers, as a ROOT skim is.
A dataset lacks the stand-ins, so as a friend it is refused for an input whose job left one. Name the task instead ([8931](8931-a-dataset-of-friends-lacks-empty-files.md)).

**What is left.** A user's own program that is given only stand-ins may write a file with no columns under any name. A dataset of a delivered folder lists whatever its pattern matches.
