# A machine that hangs got a job's last try

**Found by** an independent model tester of the fixes.

**How it showed.** Of two machines, one hung every run. A job whose program had failed once on the sound one used its other tries on the hanging one.

**Cause.** A place where a job ran out of time ranks above one where it failed (1441). No ranking can be right: after a time-out here and a failure there, either machine may be the bad one, and one try is left.

**Fix.** The job may have both. A last try that runs out of time with no new step finished is passed on, once for each step, if the job has used a try on another machine. At first that took a failure of the program there, so a job that needed over twice its `--time` failed if its first try was on the hanging machine. It confirms a bad step only if its machine has finished none of the job's. And of two places where a job ran out of time, it goes back to the one where it had less.
The leader rewrites the report before it logs it, and only once every member is past 0.5, so no logged command changes its effect.

**Test.** `dispatch.TestAJobThatNeedsThriceItsTimeOutlivesAMachineThatHangs`, `dispatch.TestAPilotOnWhichEveryRunHangsDoesNotTakeAJobsLastTry`, `TestAJobThatRanOutOfTimeTwiceGoesBackToWhereItHadLess`, `queue.TestALastTryIsSparedOnlyIfItsMachineMayHaveHung`, `TestASparedTryConfirmsAStepOnlyIfItsMachineHasFinishedNone`.

**Cost.** A doomed job that hangs runs once more, so for 11 times its `--time` in all, where it was 7. A job that has run out of time on both of two machines waits for the first.
