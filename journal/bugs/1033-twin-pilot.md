# A second pilot with the same name took the first one's jobs

**Found by** an independent model tester of the core.

**How it showed.** Two pilots in containers on one host had the same default name, and the newcomer ended the other's running jobs as lost.

**Cause.** The name was the host's and the process id, and the leader took any newcomer for a restart.

**Fix.** The default name has random letters. A namesake ends the lease of a pilot that is at work only once its connection has broken.

**Test.** `TestANewcomerWithTheSameNameLeavesAWorkingPilotItsJob`. `TestARestartedPilotEndsItsOldLeaseAtOnce` now has the old pilot die, which it did not before.

**Cost.** A pilot that returns under its name after its machine lost power waits up to a lease for its old jobs.
