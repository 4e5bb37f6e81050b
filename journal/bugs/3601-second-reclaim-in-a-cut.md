# A second reclaim during a cut discarded every save since the first

**Found by** an independent model tester of cut-off regions.

**How it showed.** A job that had saved at tick 109 resumed at tick 10 once the link returned.

**Cause.** The leader keeps a job from the scheduler while it doubts that a handout is lost. It did so by withdrawing the job once, and logging the job's earlier handout offered it again. The job was bound, and the later handout was then marked as having left nothing.

**Fix.** A doubted job is left out in the one way from the log to the scheduler, until the log has answered for its last doubt. The mark no longer hides a save either: see [3602](3602-power-cut-in-a-cut.md).
If the job was bound before the leader heard of a handout at all, and that handout has saved over a lease more than the new attempt can have done, the new attempt is stopped and the job resumes.

**Test.** `TestAJobWaitsForTheVerdictOnItsLastHandout`, `TestAnAttemptGivesWayToTheSavesOfAHandoutThatWasFarAhead`.

**Cost.** Such a job waits up to a lease after its region returns, as was always meant.
