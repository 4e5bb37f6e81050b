# A cache that had just joined was left out for a sixth of a lease

**Found by** the flaky test `TestWorkOnOutputsRunsInTheRegionThatStoresThem`.

**How it showed.** In 12 of 204 runs on few cores, jobs ran in the other region. The scheduler had no cache in theirs until 10 s after the start.

**Cause.** A cache can report before the leader's directory lists it. A sweep in between took it for removed, and dropped it. An idle cache reports only every sixth of a lease, and nothing asked it sooner.

**Fix.** The leader asks such a cache for a report as soon as it is listed. Not dropping it was rejected: orders go only to listed caches, so they would be lost meanwhile.

**Test.** `dispatch.TestACacheThatToldBeforeItWasListedIsAskedAgain`. The flaky test then passed 109 of 109 runs under the same starvation.

**Cost.** None.
