# A cache that is starved of CPU may not be passed by

**Open.** [The journal of slow parts](../slow-parts.md) has the runs.

**How it shows.** Its region runs over ten times slower than with that cache dead.

**Cause.** Peers judge a cache by samples. If they wait for a core themselves, that delay is in every sample, and hides the difference.

**Fix.** None was built in the round for bugs. A lower threshold would also set sound caches aside on a busy machine.

**Test.** `cache.TestAStarvedPeerIsFoundByACacheThatIsBusyItself`, expected to fail.
