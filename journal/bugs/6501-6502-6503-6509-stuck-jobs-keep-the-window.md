# Jobs that could not start kept the window

**Found by** an independent model tester of the control plane at its limits.

**How it showed** Behind 40,000 jobs with a mistyped `--time`, a factory started one pilot a cycle for another user (6501), and that user's cold inputs came eight jobs at a time (6503). A stuck task with many inputs hid its owner's `true` for good (6502). Small tasks entered whole, so a million such jobs took 2 GB (6509). A task whose jobs each had their own tag was read to its end before any other (6504 and 6505).

**Cause** A job left the window only when it started. Once that was full, others had a floor of eight jobs, with exceptions for small, new, long and early tasks, of which the first had no bound.

**Fix** Users, their feeds and their tasks share the window, and take from one that has over twice as much (`state/parts.go`). Jobs that no pilot suits are parked outside it (`state/parked.go`). A task of which nothing enters is read in turn with others. The floor and the exceptions are gone. [The three rules](../three-rules.md) has the design.

**Test** `TestTheRulesHoldBesideEachObstacle`, `TestFactoriesAndLinksSeeAUsersPartOfTheWindowBehindJobsThatDoNotStart`, `TestATaskOfWhichNothingEntersTheWindowIsReadBesideOthers` and `TestSmallTasksWhoseInputsNeverComeDoNotHideTheirOwnersOthers`.

**Cost** A job that is put back is read twice, and its waits begin again. Each leader reads the whole of a task that fits no pilot, in the background. The leader takes 10 KB for each task of 20 jobs, where it took 39.
