# 8310, 8311, 8312, 8313 and 8317: empty jobs and missing values in skims

**Found by** the model that tested the fixes of skims. Only 8310 was caused by them, and it was never released. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8310 | `hadd` gave 0 of 2,000 events. | An empty job with one Python list among its columns wrote no columns at all, so as to guess no type. | That special case is deleted. It writes floats, and the verdict compares the files. |
| 8311 | The same, for a skim of a skim whose first files were empty. | The function is never called for a file with no entries, so its job had no columns. | A skim calls it once with no events, only to learn the columns. If it fails there, the file has none, as before. |
| 8312 | `hadd` gave 5e-324 for 1. | A job whose lists were all empty guessed floats. | The verdict [refuses](5483-skim-files-differ.md) files that differ. |
| 8313 | A Parquet skim of `ak.firsts` crashed if no jet passed in one job. | awkward cannot hand Arrow a column of which every value is missing. | It is given one unused value. |
| 8317 | A cut selected rows whose time was `NaT`. | `NaT` went into Parquet as a very early time. | It is written as a missing value. |

**Tests.** `test_an_empty_job_has_its_columns_though_one_is_a_python_list`, `test_a_skim_of_an_empty_file_has_its_columns`, `test_a_guessed_type_is_refused_unless_the_other_files_have_it` and `test_parquet_keeps_missing_times_and_records`.
