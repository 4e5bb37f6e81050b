# Stores that were removed while they ran are still believed (open)

**Found by** [the model](../history-on-proof.md).

**How it shows.** Two stores of three are cut off and removed, and their processes run on. The third is then lost with the matchmakers, and no other server answers. A restore believes the two, and says that nothing is lost.
It skips numbers, and the check names the store with the real log once that joins. A majority with an old disk would believe such stores too.

**Cause.** They have truly run since a leader vouched for them. Their disks and memories are as they would be if the grid had stopped when they were cut off.

**What was tried.** Removing a store only with the old stores' consent would leave no way to replace two that are gone. Letting a store's word lapse after a time needs each removal to wait as long, and a clock.
Any server that has heard of the change does stop the restore or the election.

**Test.** `TestStoresThatWereRemovedAndRunOnAreNotBelieved` is expected to fail.
