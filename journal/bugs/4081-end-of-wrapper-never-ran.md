# With `--stay-up`, the end of a wrapper never ran

**Found by** an independent model tester of the fixes.

**How it showed.** A sent script ran the looping program and then corrected its output. The jobs committed the raw output.

**Cause.** Only the typed command was checked for what follows the program.

**Fix.** After a program's first step, the pilot looks at every process above the one that waits. Unless each is a shell whose script can be seen to end with that child, and sets no trap, the program is let end after each step, as a [piped one](3207-pipe-swallowed-printed-results.md) is. Named pipes count as pipes too.

I rejected trying the wrapper once and staying up if it did nothing, since its last lines may act only on some steps. To end every wrapped program would be simpler, but would take `--stay-up` from the usual script that only sets up an environment. Lines after a loop in the waiting process itself still never run, as the manual says, and a trap that a sourced file sets is not seen.

**Test.** `TestWhatAWrapperDoesAfterAProgramThatStaysUpIsDoneForEachStep`.

**Cost.** A program behind any other wrapper, such as `timeout`, is started for each step.

A wrapper now also fails as it does without `--stay-up`. `trap 'kill 0' EXIT` kills its own shell, and `{ sleep 1000 & prog; } | tee log` waits for `sleep`. Release 0.7.0 ran both only because it never let them end. To excuse the first would hide a failed last line, and to cut the second short would lose what a background process prints. `TestAWrapperEndsAsItDoesWithoutStayingUp` has the forms that work.
