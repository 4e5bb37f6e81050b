# 1805: the names in the caller's folders were uploaded

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** Any sent text that named a folder had up to 5,000 names below it put in the task. With `key=` they were left out, so a look for a file that was nowhere failed the job.

**Cause.** The fix of 1601 let the job decide whether the caller had a file.

**Fix.** The job notes what it lacks, and `result()` decides at home, with a key or without.

**Test.** `test_what_no_sent_code_reads_is_not_uploaded`, `test_a_sent_folder_can_be_used_as_at_home`.

**Cost.** The refusal comes after the jobs have run, and only on a machine that has the file. Listing a folder of which only some files were sent is refused.
