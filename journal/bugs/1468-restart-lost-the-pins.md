# 1468: a cache that restarted with no leader evicted a bound job's blocks

**Found by** an independent model tester of the fixes.

**How it showed.** The origin sent a running job's input twice.

**Cause.** The fix of [805](805-refetch-through-memory.md) evicts unpinned blocks when the leader is silent, and pins do not outlast a restart. It had also added an exception to the promise.

**Fix.** A cache evicts nothing for a reader until a leader has told it the pins. The exception is out of the promise.

**Test.** `cache.TestACacheThatWasNeverToldThePinsEvictsNothing`.

**Cost.** Until then, a full cache fetches a file that outgrows its memory for each reader, as in 0.5.0.

**Still open.** A cache that alone has lost the leader cannot know of a job that is bound meanwhile, and cannot tell that from a grid with no leader. It either evicts, or fetches for each reader, which costs more. `known-issues/1468-cut-off-cache-evicts-bound-job.py` shows it.
