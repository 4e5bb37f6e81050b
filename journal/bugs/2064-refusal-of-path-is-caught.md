# 2064: the function caught the refusal of a path

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 4,000: a sent file was opened inside `try`, and the function took its default.

**Cause.** What stands for such a path raised an error, and left no note.

**Fix.** Its use is noted, comes back with the result, and `result()` raises it. Logging it does not count.

**Open in 0.6.0.** Some of ROOT's calls, such as `TFile(path)`, raise `TypeError` from the type alone, and run none of the stand-in's code. If the function catches that, nothing is noted.

**Test.** `test_a_path_that_is_refused_is_noticed_though_the_error_is_caught`, `test_such_a_path_may_be_logged`.

**Cost.** A fallback that would have been right is refused too.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
