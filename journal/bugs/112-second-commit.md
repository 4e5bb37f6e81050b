# After a restore, a job commits a second output

**Found by** an independent model tester of the known limits.

**How it showed.** A job committed after the backup. The restored queue ran it again, and listed the new output.

**Cause.** A commit is recorded only in the matchmakers' log, all of whose disks are gone when a backup is needed.

**Why it was open.** Two ways were worked through.
- Take the object that the stores hold. An object does not say how its attempt ended: a failed attempt stores its logs too, and the exit code and the steps
  left out travel only in the report. For a job whose output is its log, a success and a failure leave the same backup and the same bytes in the stores.
  Any rule then commits a failed run in the one case, or runs a committed job again in the other. So no fix is possible with the objects as they are.
- Have pilots put their report in the object, and the restored leader take each job's highest attempt from the stores before it binds the job. That could work for
  later objects. It needs a new logged command, a listing by job at every store, and no job to start while two stores are away. It has not been built.
  A report would not be enough either: it is written before the log accepts or refuses it, so an attempt that had been given up leaves the same object as one that committed.
  The verdict itself would have to reach the stores before a commit is shown.

**Fix.** That is what happens now: [the stores keep the log](../log-tail.md), and a restore replays it.

**Test.** `e2e.TestARestoreForgetsNothing`.
