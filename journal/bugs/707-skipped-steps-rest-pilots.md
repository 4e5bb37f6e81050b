# Skipped steps got sound pilots rested

**Found by** an independent model tester of steps.

**How it showed.** A task with one bad step in each job had all three sound pilots rested, six times in half a minute.

**Cause.** A job that left its bad step out counted as having succeeded elsewhere, which is a strike against the machines where it had failed. So did a piece that did not have that step.

**Fix.** A machine is blamed for a program's failure only if the attempt that finished had that step, and left out neither it nor a later one.

**Test.** `TestAMachineIsBlamedOnlyForAStepThatSucceedsElsewhere`.

**Cost.** A bad machine is rested later by tasks that leave out steps.
