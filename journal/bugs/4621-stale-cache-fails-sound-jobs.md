# A cache that had missed a new origin or store failed sound jobs

**Found by** an independent model tester of the core. Release 0.7.0 has it too.

**How it showed.** One cache was paused or cut off from the matchmakers while a second origin joined. One or two of 16 jobs then failed for good, saying that their file was not in the archive. With new stores, a chained job called a sound output lost.

**Cause.** A cache's refusal was final once all the servers of its last directory had refused, and the leader believes that report.

**Fix.** After those refusals a cache waits for the answer to its next report to the leader, which has every change made until then. The refusal is final only if that directory lists no server that was not asked. Otherwise the cache tries again. That holds for missing, damaged and empty files, and no call changes.
An epoch in each read was the other way. It needs upgraded pilots, gateways and site caches, and misses a server that joins after the binding.

**Test.** `cache.TestAFileOnAnOriginThatTheCacheHasNotHeardOfIsNotCalledMissing`, and two more in that file. The tester's script passes by all three of its routes.

**Cost.** A read of a missing file fails one or two round trips to the leader later ([4900](4900-missing-files-slow-staging.md)). While its cache hears no leader, it waits as for an origin that is down. A cache of 0.7.0 still has the bug.
