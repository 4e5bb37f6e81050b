# A long job waited for idle steady pilots whose lifetime was too short for it

**Found by** an independent model tester of the fixes.
**How it showed.** A two-hour job waited beside an idle reclaimable pilot, because an idle steady one with an hour left was there. Release 0.5.0 does it too.
**Cause.** The expected wait for a steady machine counted those that end too soon.
**Fix.** It counts only those with time left for the job, by the same rule as the other tests of fit.
**Test.** `TestALongJobDoesNotWaitForASteadyPilotThatEndsTooSoon`.
**Cost.** None known. Not measured.
