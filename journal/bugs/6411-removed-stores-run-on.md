# Stores that were removed while they ran are still believed (open)

**Found by** [the model](../history-on-proof.md).

**How it shows.** Two stores of three are cut off and removed, and their processes run on. The third is then lost with the matchmakers, and no other server answers. A restore believes the two, and says that nothing is lost.
It skips numbers, and the check names the store with the real log once that joins. A majority with an old disk would believe such stores too.

**Cause.** They have truly run since a leader vouched for them. Their disks and memories are as they would be if the grid had stopped when they were cut off.

**What was tried.** Removing a store only with the old stores' consent would leave no way to replace two that are gone. Letting a store's word lapse after a time needs each removal to wait as long, and a clock.
Any server that has heard of the change does stop the restore or the election.

**Why no rule can end it.** Take stores a, b and c, and cut b and c off at time T. In one world the matchmakers and a are lost at T. In the other an operator removes b and c, the grid goes on with a and new stores for a month, and then those are lost too.
The backup, b and c are the same in both, in memory as on disk. So a restore must answer alike, and one of three things has to go: replacing two stores that do not answer, going on from two stores of three, or the certainty.
The first two are needed after real disasters. The same two worlds defeat an election, if a and a matchmaker go back to T and the others are silent. A lapse of the stores' word does not help a restore, which may come any time after T.

**What has changed.** A restore now states only what it can prove: that nothing is lost unless those stores were removed or declared lost after the time at which they last heard a leader, which it prints. The operator knows whether they were.
That makes the sentence true. It does not find the lost work, so the bug stays open.

**Test.** `TestStoresThatWereRemovedAndRunOnAreNotBelieved` is expected to fail.
