# With `--stay-up`, a step without its output folder passed

**Found by** an independent model tester of the pilots.

**How it showed.** With `--output plots`, the second of three steps made nothing. The job committed two steps' outputs as complete, where a plain run fails.

**Cause.** The first step's folder was still there, emptied, and an empty folder fits a pattern.

**Fix.** If only empty folders fit a pattern, and an earlier step has used the directory, the step is run again by a new process in a clean one. That gives just what a plain run does. To remove the folders would fail a program that makes its folder once, and never to count them would fail one that rightly leaves its folder empty.

A sent file that a step had added to was taken as an output too, so the next step lacked its start. The program is now started again after such a step.

**Test.** `TestAFolderThatAnEarlierStepMadeIsNoOutput` and `TestEachStepOfAProgramThatStaysUpAddsToTheSentFile`.

**Cost.** A step that leaves an output folder empty runs twice, with one more start of the program.
