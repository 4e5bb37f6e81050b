# 1506: a job left the folder that a package's import went to

**Found by** an independent model tester of the fixes.

**How it showed.** An optional file was missed: 3,000 for 6,000.

**Cause.** The fix of 1335 always went back to the job's folder.

**Fix.** The job stays if that folder is the caller's working one, or the job's copy of it. Outputs are written by their absolute paths.

**Test.** `test_a_job_stays_where_an_import_took_the_caller`, `test_a_job_does_not_stay_in_an_empty_namesake_of_the_callers_folder`.

**Cost.** If an own module mentions `chdir`, the working folder is part of what a key stands for.
