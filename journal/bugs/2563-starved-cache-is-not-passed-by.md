# A cache that is starved of CPU may not be passed by

[The journal of slow parts](../slow-parts.md) has the runs.

**How it shows.** Its region runs over ten times slower than with that cache dead.

**Cause.** Peers judge a cache by samples. If they wait for a core themselves, that delay is in every sample, and hides the difference.

**Fix.** Each cache times how late its own sleeper wakes, and steps aside if that is four times as late as its peers'. A lower threshold for samples would also have set sound caches aside on a busy machine.

**Test.** `cache.TestACacheThatWaitsForACoreFarLongerThanItsBusyPeersStepsAside`. It replaces an expected failure that asked samples to tell the two waits apart, which they cannot.
