# A new leader removed a running origin that alone had a file

**Found by** an independent model tester of the operator's tools.

**How it showed.** The leader was killed while `tess admin node remove` was being asked for. The removal passed, and reads of the origin's file then failed.

**Cause.** An origin that is down may be removed without a search. A new leader has heard from nobody, so it took every origin for down.

**Fix.** The removal first waits until every origin has reported, or has stayed silent for `registry.Silence` since the request came. Counting from the request also covers a leader that was paused.

**Test.** `TestAnUnheardOriginHasTimeToReportBeforeItIsRemovedAsDown`.

**Cost.** While any origin is down, removing an origin takes up to 5 s longer.
