# One time-out let a bad machine leave out a sound step

**Found by** an independent model tester of the fixes.

**How it showed.** A job ran out of time on the good machine, and had its other two tries on the bad one. That left out the step in which time had run out. Without `--skip-failed` the job failed.

**Cause.** Any outcome that costs a try confirmed a step's failure, and made its machine as unwelcome as one where the program had failed.

**Fix.** Running out of time, memory or disk confirms nothing, since the next try gets more. Such a machine comes after untried ones, and before those where the job failed otherwise.

**Test.** `TestRunningOutOfSomethingThatIsThenRaisedConfirmsNoStep`, `TestAJobGoesBackToWhereItRanOutOfTimeRatherThanWhereItFailed`.

**Cost.** One more move for a step that runs out of memory on every try; not measured.
