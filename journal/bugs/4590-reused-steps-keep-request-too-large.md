# Reports of reused steps could keep a pilot's request too large for good

**Found by** an independent model tester of the core, by reading. A model developer showed it in a test, and not on a running grid.

**How it showed.** With 32 finished jobs that had each reused steps of 10,000 others, the request passed the relay's 2 MiB and had no report left in it.

**Cause.** A report that does not fit is listed as an upload, and that entry kept the report's list of reused steps.

**Fix.** The entry leaves that list out. Only the report itself needs it.

**Test.** `pilot.TestLongListsOfReusedStepsDoNotKeepARequestTooLarge`.

**Cost.** None.
