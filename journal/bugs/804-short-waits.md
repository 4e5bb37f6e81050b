# Caches that paused took jobs back to their start

**Found by** an independent model tester of the known limits.
**How it showed.** Caches paused for 8 leases: a job resumed at its start. For 3 leases: every finished piece ran again.
**Cause.** A load waited five leases, and a merge one, however much work was at stake.
**Fix.** Both wait as long as doing the work again would take, and at least five leases. The binding says how much a save covers.
**Test.** `TestCachesThatAreAwayAreWaitedForAsLongAsTheWorkTook`, `TestOnlyTheWorkBeyondTheBestOfferIsWorthWaitingFor`.
**Cost.** If the caches never return, the job holds its slot idle for that long first, so the loss at most doubles (as first written, the wait began afresh with each attempt: see 1222). A new field in the binding.
