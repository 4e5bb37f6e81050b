# A person's hold was dropped

**Found by** an independent model tester of request histories.

**How it showed.** `hold` of a job that waited for another task or for its parts exited 0, and the job ran. A hold on a task or job that the grid had
held was forgotten, so `retry --send` ran it.

**Cause.** A hold applied only to jobs that were waiting or running, and a task kept the first reason for its hold.

**Fix.** With the gated `Control.lasting` the hold is noted in the job's record, and takes effect when the job would come to wait; it also replaces
the grid's hold. A retry carries it over, with `Seal.keeps_job_holds`. Until all matchmakers are upgraded, the hold of a blocked job is refused, and
the grid's hold is not replaced.

**Test.** `TestHoldsByHandLast`, `TestAHoldOfABlockedJobLastsUntilARelease`.

**Cost.** Two gated fields. A release reads the record of each held job that has one. Not measured.
