# 1810: a sent folder could not be copied or written to

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** `shutil.copy2` failed on the caller's path. A function that made a folder unless it was there, and wrote in it, failed too.

**Cause.** The fix of 1601 said that the folder was there, and served only reading.

**Fix.** Extended attributes, links and appending go to the copy, and a folder that was shown is made before a write. What a job makes itself does not count as lacking.

**Test.** `test_a_sent_folder_can_be_used_as_at_home`, `test_a_file_that_the_function_makes_may_be_left_from_a_run_at_home`.

**Cost.** None known.
