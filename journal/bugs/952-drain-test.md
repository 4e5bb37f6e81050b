# The test of a pilot's drain needed a quick start

**Found by** an independent model tester, reading the journal.

**How it showed.** `TestPilotDrainsBeforeItsEnd` failed on starved cores.

**Cause.** The test was wrong. It gave a real pilot 8 s to start, take a job and hand it back.

**Fix.** The pilot now has 8 hours, and the test rings its alarm. It checks when the alarm was set for, the time that the pilot offers, its deadline, and the same last words as before.
Its job waits for an input, and so comes back at once. `job.TestReclaimCostsOneStep` has the program that runs into the deadline.

**Cost.** None.
