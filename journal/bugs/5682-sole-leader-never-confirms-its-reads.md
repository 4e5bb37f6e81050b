# Removing the last other matchmaker could hang the whole grid

**Found by** an earlier tester's script for [3506](3506-silent-region-small-grid.md), whose set-up shrinks three matchmakers to one. It failed in one of two runs, on a crowded machine. The code is the same in 0.8.0.

**How it showed.** `admin node remove` of the second of two matchmakers never returned, and nor did `submit` or `status` afterwards. `admin quorum` showed a sound leader. Nothing was lost.
Repeating only that set-up hung in 13 of about 1,030 runs, and a dump showed 13 calls waiting in `Barrier`.

**Cause.** Raft confirms a read when a heartbeat is answered. The removed member stops once it has applied its removal, which can be before the leader has. A leader that is then alone sends no heartbeats, so the reads that were asked in between stayed open.
A later read confirms all earlier ones, which usually hid this. But only four may be open at once, so after four no later one was ever asked.

**Fix.** After a change of members, the leader asks once more for the reads that are open.

**Test.** `TestReadsThatWaitForTheLastOtherMemberEndWithItsRemoval`. The set-up then passed 1,012 times of 1,012, at a like load.

**Cost.** At most one round of heartbeats for each change of members.
