# A pilot dropped finished outputs in a control outage

**Found by** an independent model tester of the known limits.

**How it showed.** A job finished during an outage of 13 leases. Its pilot left after ten, and the job ran again.

**Cause.** A pilot on which nothing computed waited only as long as its jobs had run.

**Fix.** A finished job keeps its pilot for as long as one that computes: 60 leases.

**Test.** `TestOrphanHoldsAResultForSixtyLeases`, which replaces a test of the shorter wait.

**Cost.** A grid that is gone holds such a machine for an hour. After that the job still runs again.
