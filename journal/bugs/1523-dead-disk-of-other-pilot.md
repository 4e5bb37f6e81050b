# Another pilot's dead disk stopped every job

**Found by** an independent model tester of the fixes; caused by the fix of 612.

**How it showed.** After a disk failed on which a killed pilot had worked, a pilot whose mount held that disk built no sandbox and could not restart.

**Cause.** The listed folder could not be covered, and that was an error.

**Fix.** A listed folder whose disk answers that it has failed is passed over. Jobs get the same error there. Covering the whole disk would have shown it as empty, which is a wrong answer.

**Test.** `TestAnotherPilotsDeadDiskFailsNoSandbox`.

**Cost.** If the disk comes back, a job that is already running sees that folder, like that of a pilot which starts late. A disk that hangs is waited for, since it cannot be told from a slow one; that was not tested.
