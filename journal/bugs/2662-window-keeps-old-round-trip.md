# A link stays partly idle after its round trip has grown

**Open.** The record does not say who found it.

**How it shows.** With no `link` for the region, staging no longer fills a link whose round trip has grown several times longer.

**Cause.** The window goes by the least round trip that a server has ever had.

**Fix.** None was built. Forgetting old round trips looks plain, but a full link's replies always meet a queue, of this cache or of its peers. Each cache would take that queue for distance and widen its window, which lengthens the queue for all.
A true measurement needs all of a region's caches to pause together.

**Test.** `cache.TestTheWindowFollowsARoundTripThatHasGrown`, expected to fail.
