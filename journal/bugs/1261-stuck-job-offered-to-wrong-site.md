# A stuck job was offered only to the first sites that committed

**Found by** an independent model tester of the fixes.

**How it showed.** A job that had moved twice for want of stores stayed on its cut-off pilot beside an idle sound one. It came with the fix of 1181.

**Cause.** Where a stuck job may go was worked out once. For the same reason the list outlived its pilot, and a job that was stuck on stores was never given up when its disk hung too.

**Fix.** Each request of the stuck pilot brings the offer up to date, and the pilot's expiry opens it to all sites.

**Test.** `TestAJobThatIsCutOffAgainMovesToASiteThatCommitsLater`, `TestAJobThatWasStuckOnStoresIsGivenUpOnceItsDiskHangs`.

**Cost.** One read of the job for each such request; not measured.
