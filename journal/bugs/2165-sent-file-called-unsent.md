# 2165: result() said to send a file that was sent

**Found by** an independent model tester of `tess.map`.

**How it showed.** A function looked for `data/sf.txt` beside its module, then read the sent `sf.txt`, and its result was refused.

**Cause.** The fix of 2065 counted the first miss.

**Fix.** A miss of a sent file does not count if Python code has asked for it by its name in the job.

**Test.** `test_a_file_that_is_missed_beside_a_module_may_be_found_by_its_sent_name`.

**Cost.** It still counts if only compiled code is given that name.
