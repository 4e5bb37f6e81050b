# 1801: a cached list of paths gave an empty TChain

**Found by** an independent model tester of the fixes. Its report was lost, and the script is reconstructed from a summary.

**How it showed.** A function under `lru_cache` listed the sent files. After a trial at home, the jobs' `TChain` had no entries, in silence.

**Cause.** The fix of 1607 sent a cache's entries, so the job got the caller's paths and not its own.

**Fix.** Caches start empty again.

**Test.** `test_a_cached_list_of_paths_gives_a_full_chain`.

**Cost.** 1607 is open again.
