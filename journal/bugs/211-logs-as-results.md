# A cut stdout was called complete, and one kept the lines of a step that was left out

**Found by** an independent model tester of the documented limits, and one of the commands.

**How it showed.** `seq 3000000` gave 1,388,890 lines and `complete: true`. A skipped `--checkpoint` step's first lines were committed.

With `--save-signal`, a resumed log repeated 2 to 5 of 6,000 lines.

**Cause.** The log was saved when the pilot next looked, some time after the rename. Only a line inside the log told of a cut. A log could not go back past a save, which might still be reading it.

**Fix.** `get` lists cut logs and does not call them complete, and the leader refuses one as an input. Both look for the line in its text, since `max_log` may have changed. Going back copies what stays.
Before a live save the pilot empties the program's pipes, so the save has every line that reached them before the rename.

**Test.** `TestNothingIsOmittedInSilence`, `TestACutLogIsKnownWhateverTheLimitIsNow`, `TestWhatAStepPrintedGoesWithItEvenIfItHadSaved`, `TestTruncatingALogLeavesItsSnapshotsGood`.

**Cost.** `get` reads each log once more, and the leader [searches](1990-large-logs-cannot-be-inputs.md) each that is picked as an input. A task that is merely talkative has `complete: false`. Not measured.

**Still open.** With `--save-signal` a resumed log repeats what was printed between the rename and the pilot's next look.
`TestALiveSaveHoldsOnlyWhatWasPrintedBeforeIt` and `known-issues/211-resumed-log-repeats-lines.py` must still show it.

**The attempt that failed.** The rename and the printing reach the pilot by different ways, with no order between them. To make one, the kernel stopped the program's first process from within the rename (`F_NOTIFY`, with `SIGSTOP` as its signal), and the pilot marked the logs and let it go on.
That was exact for one thread that flushes first. But a second thread that saves ran on, and still repeated lines (1481). A program that flushes just after its rename lost a whole buffer (1482). The stop broke system calls in sound programs, and a wrong result was committed (1483). So it was taken out.
Even a mark exactly at the rename, with no stop, would bring back 1482: only the program knows which lines its state accounts for.
A program that renames and then flushes earlier lines, and one that renames and then prints later ones, make the same system calls, so every mark is wrong for one of them.
Nor can a resumed run's first lines be dropped where they match the saved log's last: a program that prints the same line for each event would lose sound ones.

**The remedy.** The lines cannot be mended, so the log is marked. A save's note says whether the program left its state as it exited. Starting a `--save-signal` program from any other state sets a mark, which later saves and parts carry to the committing attempt's `Usage`.
`logs` and `get` then say so, and the manifest lists the logs under `resumed`. A line inside the log was rejected, since it would change a result that is often right. Inferring the mark from the number of attempts would miss a restart within one, and would mark every job that left on notice with exit 85, whose logs are exact.
`complete` stays true: most such jobs print only progress, and scripts that test it would stop at every reclaim. An attempt that a pilot of 0.6.0 commits has no mark.
Tests: `TestALogThatGoesOnFromALiveSaveIsSaidTo`, `TestALogThatMatchesItsSavesIsNotMarked`, `TestTheMarkOfAResumedLogReachesTheMerge`.

A log that may repeat lines is now [refused as an input](3218-resumed-log-as-input.md).

**Ended in 0.9** by keeping each run's log apart: see [logs that a job leaves](../kept-logs.md).
