# Finished jobs' saves filled a cut-off region

**Found by** an independent model tester of cut-off regions.

**How it showed.** All seven saves on a cache were of finished jobs. New jobs stalled and then ran unsaved: 6 finished in 45 s, and not 24.

**Cause.** Only a leader's word of a commit freed saves.

**Fix.** With no leader, a pilot tells the caches once a job's output is stored or parked. Its saves then give way when room is needed. The mark is the file's mode, so it outlasts a restart. They are not deleted at once, since the leader may yet refuse the result.

**Test.** `TestAFinishedJobsSavesStayOnlyUntilTheirRoomIsNeeded`.

**Cost.** A new request to caches, which older ones refuse harmlessly.
