# On tmpfs, steps of `tess.stay` saw each other's mapped writes

**Found by** an independent model tester of the fixes.

**How it showed.** Six steps that each double a sent 1 through a map committed 2, 4, 2, 4, 2, 4.

**Cause.** The Python half of the fix of [1929](1929-mapped-write-reaches-next-job.md) was described and never committed.

**Fix.** `tess.stay` tries such a write, and compares hashes if the date stays.

**Test.** `test_no_step_follows_one_that_changed_a_file_above_its_folder_on_tmpfs`.

**Cost.** On tmpfs each step reads the job's files once more.
