# A merge that had waited for its task ran with no parts

**Found by** an independent model tester of the clients, in one of 247 merges under load.

**How it showed.** `cat {parts} >{output}` committed an empty file, and the manifest was complete. No fault was needed.

**Cause.** A timer learnt from memory that the merge had started, and then read a snapshot from just before. There, job 0 still stood for the whole merge and had no parts, so it passed for ready. That `Unblock` was applied to the real job 0.

**Fix.** A snapshot in which the merge has not started gives no ready job. And a job that would get no parts fails, whatever the reason.

**Test.** `userapi.TestTheJobThatStandsForAWaitingMergeIsNeverUnblocked`, `TestAJobOfAMergeIsNeverGivenNoParts`.

**Cost.** None. A leader of 0.5.0 keeps the bug.
