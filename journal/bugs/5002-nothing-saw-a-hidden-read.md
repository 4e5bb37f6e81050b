# 5002: with no tracer and on tmpfs, nothing saw a later range read a hidden object

**Found by** the author of [the rule](../copied-trees.md). An independent model tester showed it, also with `TESS_TRACE=0` on a machine that can trace.

**How it showed.** A later range read all of its file's traps, hid the error, and committed.

**Cause.** Reads of a copy are told by the tracer or by the kernel's cache. tmpfs keeps no page for a hole that is read, and the pilot only checked that the cache did not claim too much.

**Fix.** For an untraced program the pilot reads one byte in the view's gap, and looks whether the cache shows it. If not, the range is not run, and the job fails with the remedies. That tries the disk instead of naming kinds of it.

It costs a try, as the job's own failure. As the machine's fault it would have rested pilots that are sound for all other work. A tag would have kept off those machines every task with `--entries`, also on files that have no other objects.

**Cost.** One read of a page for each view of an untraced job. Sound untraced ranges on such a disk need `--stream` or `--also-read '*'`.

**Test.** `job.TestALaterRangeDoesNotRunWhereNothingWouldSeeItsReads`.

**Later.** The cache proved to miss other reads too, so [an untraced program now needs FUSE](7101-7102-7106-the-view-of-a-copy.md), whatever its disk.
