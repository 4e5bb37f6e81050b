# 2007: a former owner whose reads hung blocked a file in its region

**Found by** an independent model tester of the core.

**How it showed.** After a second cache had joined, reads hung on the first. 5 of 12 jobs waited for their input until `max_wait`, and failed.

**Cause.** The new owner waited for as long as the former one sent heartbeats, and every later reader joined that fetch. A read for a loan was not watched as a call to the disk.

**Fix.** A former owner that sends no block for three patiences is passed over. A read for a loan that hangs makes the cache step aside.

**Test.** `cache.TestAFormerOwnerThatSendsOnlyHeartbeatsIsPassedOver`, `cache.TestACacheWhoseReadHangsAsItLendsStepsAside`.

**Cost.** Blocks that a former owner is that slow to read are fetched from outside again.
