# 5483: one skim's files could have different columns or types

**Found by** the tester of 0.9's skims, and then listed as a limit. **Fixed.**

**How it showed.** A function returned integers in one job and floats in another. Each file was right, and `hadd` read the second by the first one's type.

**Cause.** Only a job's merge saw types, and only those of its own ranges.

**Fix.** Each job's record has the shapes of its ranges. The map's verdict works out each file's schema from them, as the merge does, and refuses a sample whose files differ. For ROOT that is every branch's type and counter. For Parquet, missing values and jobs with no events do not count.

**Cost.** The refusal comes only when all jobs have ended, and a map with `check=False` has no verdict. A dataset whose files have different branches needs `columns=`, or a conversion in the function.

**Tests.** `test_jobs_whose_files_differ_are_refused` and `test_parquet_files_may_differ_in_what_is_missing`.
