# 6909: a cap that had been raised stayed low

**Found by** an independent model tester. A region fetched nothing for over a minute after a `link` of 20 kb/s had been mended.

**Cause.** Runs slept out the waits that they had booked at the old rate, and held the window meanwhile.

**Fix.** What remains of a wait is scaled whenever the layout changes (`content.Cap`). That serves a region's link in both directions, shared links, and an origin's `egress`.
Booking again would have charged the bytes twice. The keeper says by which cap it booked, since it may hear of the change later than the cache that asks.

**Test.** `TestRunsThatWaitUnderALowCapGoOnOnceItIsRaised`.

**Cost.** One more header in a booking's answer.
