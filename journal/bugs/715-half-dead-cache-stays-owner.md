# 715: a cache whose disk hung, or that was cut off from its sources, stayed the owner

**Found by** an independent model tester of half-dead nodes.

**How it showed.** Beside a sound cache, half of a task's jobs waited until `max_wait` and failed, and `grid --check` passed.

**Cause.** Only writes that returned an error made a cache fail its probes. Trouble with an origin or store was always waited out, and readers got heartbeats meanwhile.

**Fix.** A cache steps aside when a call to its disk does not return, or when a server that it needs answers a peer and not itself. It then fails its probes, stops reporting, sends its waiting readers on, and names the cause in the check.

**Test.** `cache.TestACacheWhoseDiskHangsStepsAside`, `cache.TestCachesThatAreCutOffFromDifferentOriginsFetchThroughEachOther`.

**Cost.** Two atomic additions for each call to the disk; not measured. A new request between caches, `/v1/reaches/`, made only while a source is out of reach. A cache that steps aside gives up all its files, even if only one source is cut off.
