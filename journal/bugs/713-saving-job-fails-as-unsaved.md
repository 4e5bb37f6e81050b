# A job that saved at every attempt failed for not saving

**Found by** an independent model tester of steps.

**How it showed.** Its save was lost, and 50 reclaims came before it was back where it had been.

**Cause.** Progress was measured against the most that had ever been saved.

**Fix.** The leader marks a report that saved more than the attempt before it, and that counts as progress.

**Test.** `TestAJobThatSavesAfterItsSaveWasLostIsNotCountedAsUnsaved`.

**Cost.** A gated field, and one read of the job for each interrupted attempt that saved; not measured.
