# 1304: a passing read error on the caches threw a sound save away

**Found by** an independent model tester of the core.

**How it showed.** Reads failed for 4 s as a job resumed, and it started from nothing.

**Cause.** A copy's three tries came with no pause, and a cache said that it had no file which it could not open.

**Fix.** A better copy whose fetch broke is tried again, with pauses, for as long as a cache that is away is waited for. A cache answers 503 unless the file is missing.

**Test.** `checkpoint.TestASaveThatCannotBeReadForAMomentIsWaitedFor`.

**Cost.** If no copy can ever be read, the job first waits five leases, or as long as the saved work took.
