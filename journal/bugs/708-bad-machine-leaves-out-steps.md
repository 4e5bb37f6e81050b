# One bad machine left out sound steps

**Found by** an independent model tester of steps.

**How it showed.** With `--skip-failed`, a bad step used two tries on good machines. The last went to a bad one, where every later step failed and was left out. Jobs committed without them, or failed.

**Cause.** Tries belong to the job, so steps that had never failed before were judged by one machine.

**Fix.** On the last try the binding lists the steps that have failed on other pilots. Any other failure, the merge's too, ends the attempt at no cost in tries, and the job goes to another machine. The pilot first runs on to the end of the row of failing steps, so that a row costs one move. If there is no other pilot, the one decides.

**Test.** `TestAStepIsLeftOutOnlyIfItHasFailedOnAnotherMachineToo`, `TestAMachineOnWhichNothingWorksNeitherLeavesStepsOutNorFailsTheJob`, `TestAMergeThatFailsOnTheLastTryIsTriedOnAnotherMachine`, `TestOnlyFailuresOnOtherPilotsAreConfirmed`.

**Cost.** One more attempt for each further row of bad steps in a job, and one step run in vain; not measured. Two fields, which 0.5.0 ignores, so its pilots decide alone as before.

**Limit.** After eight moves of one job, a machine on which a step has just succeeded is believed. Without that bound, a job of many scattered bad steps whose saves are not kept would fail for its interruptions.
