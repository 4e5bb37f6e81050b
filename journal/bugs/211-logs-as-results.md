# A cut stdout was called complete, and one kept the lines of a step that was left out

**Found by** an independent model tester of the documented limits, and one of the commands.

**How it showed.** `seq 3000000` gave 1,388,890 lines and `complete: true`. A skipped `--checkpoint` step's first lines were committed.

With `--save-signal`, a resumed log repeated 2 to 5 of 6,000 lines.

**Cause.** The log was saved when the pilot next looked, some time after the rename. Only a line inside the log told of a cut. A log could not go back past a save, which might still be reading it.

**Fix.** `get` lists cut logs and does not call them complete, and the leader refuses one as an input. Going back copies what stays.
While a live save is awaited, the kernel stops the program's first process from within each call that makes a name in the checkpoint's folder (`F_NOTIFY`, with `SIGSTOP` as its signal). The pilot marks the logs, and lets it go on.

**Test.** `TestNothingIsOmittedInSilence`, `TestWhatAStepPrintedGoesWithItEvenIfItHadSaved`, `TestTruncatingALogLeavesItsSnapshotsGood`, `TestALiveSaveHoldsOnlyWhatWasPrintedBeforeIt`.

**Cost.** `get` reads each log once more. A task that is merely talkative has `complete: false`. A live save halts the first process briefly, for up to 0.1 s if others are busy, and takes an inotify instance meanwhile. Not measured.

**Still open.** The leader knows a cut log by its size, so not after `max_log` has changed. Lines that another process or thread prints at the moment of the rename may repeat, and those still in the program's own buffer are missing. No pilot can know which of them the state accounts for: only the program does. Stopping all its processes would lose the lines that are on their way through a `tee`.
