# 1124: a package that was sent did not find its data

**Found by** an independent model tester of the fixes.

**How it showed.** `__file__` was the path at home.

**Cause.** The fix of 502 gave every own module that path.

**Fix.** A module whose very source is on the job's path gets that place.

**Test.** `test_a_module_that_was_sent_finds_the_files_beside_it`.

**Cost.** None.
