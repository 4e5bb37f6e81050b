# With `--stay-up`, a pipe swallowed printed results

**Found by** an independent model tester of the pilots.

**How it showed.** A script that loops over `tess.steps()` was followed by `| grep -v Warning`. Every job committed an empty `stdout`.

**Cause.** A filter keeps what it has read until its input ends, and the program was killed and never ended. Only commands with `tess.stay` were checked for that.

**Fix.** A check of the command cannot see a pipe inside a sent script, so the pilot looks at the processes. If the program has printed to another pipe than the pilot's throughout a step, the pilot ends `$TESS_STEP` and waits for the whole pipeline, as in a plain run. At first I also asked that the pipe be some process's standard input. The seeded comparison of options showed that a quick program asks for its step before the filter has started. A program that goes on asking fails with the cause.

What follows the program after `;` or `&&` never ran at all. It was first refused, but so then was the sound `prog {input}; exit $?`. The refusal went once the pilot saw to wrappers too, under 4081.

**Test.** `TestWhatAProgramThatStaysUpPrintsThroughAPipeIsKept` and `TestACommandThatCannotStayUpIsRefused`.

**Cost.** A program that prints through a pipe is started for each step. Any other has its open files listed once, which is not measured.
