# A cancelled job's saves kept outputs off a store

**Found by** an independent model tester of the fixes.

**How it showed.** The large saves of a cancelled job still lay on the stores while another user's output waited for room.

**Cause.** A store asked which jobs had ended only when it had refused a save.

**Fix.** A store that keeps any saves or parts asks once a lease.

**Test.** `checkpoint.TestAStoreDropsAnEndedJobsSaveThoughNoOtherSaveWantsItsRoom`.

**Cost.** One call a lease from each such store.
