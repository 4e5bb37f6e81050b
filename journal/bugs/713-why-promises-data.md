# `why` promised data that would not come

**Found by** an independent model tester of the documents.

**How it showed.** Streaming jobs over a file larger than the cache were told for minutes to expect it in 124 ms.

**Cause.** They were explained as waiting for the link. They wait for one of the few places from which inputs may pass through the caches.

**Fix.** `why` says that, and gives no forecast.

**Test.** `TestAJobWhoseInputsOverflowTheCachesIsPromisedNoData`.

**Cost.** None. For how many such jobs run at once, see [the other part](713-oversized-jobs-ran-alone.md).
