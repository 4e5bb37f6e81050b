# 4805: files that a call wrote were dropped in silence

**Found by** an independent model tester of the clients.

**How it showed.** A call wrote 70 to a file and returned its path. The user read 80 there, from an earlier run.

**Cause.** A job writes at the caller's paths, but in its own mounts. The manual did not say so.

**Fix.** A result that names a file which its call has written is refused, if the caller has other bytes at that path. With no file there, reading it fails by itself. The manual says what comes home.

**Still open.** A file that the result does not name. A function that saves a plot and one that leaves a scratch file or a compiled macro make the same system calls, and the second is ordinary sound work.

**Test.** `test_a_result_may_not_name_a_file_that_the_call_wrote_if_an_older_one_is_here`. The test after it is expected to fail.

**Cost.** A hash of each such file.

**In 0.9.0.** A call that leaves a file outside its temporary folder [fails](../one-comparison.md). `test_rules.py` tests it.
