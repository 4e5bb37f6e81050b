# A cut stdout was called complete, and one kept the lines of a step that was left out

**Found by** an independent model tester of the documented limits, and one of the commands.

**How it showed.** `seq 3000000` gave 1,388,890 lines and `complete: true`. A skipped `--checkpoint` step's first lines were committed.

**Cause.** Only a line inside the log told of a cut. A log could not go back past a save, which might still be reading it.

**Fix.** `get` lists cut logs and does not call them complete, and the leader refuses one as an input. Going back copies what stays.

**Test.** `TestNothingIsOmittedInSilence`, `TestWhatAStepPrintedGoesWithItEvenIfItHadSaved`, `TestTruncatingALogLeavesItsSnapshotsGood`.

**Cost.** `get` reads each log once more. A task that is merely talkative has `complete: false`.

**Still open.** The leader knows a cut log by its size, so not after `max_log` has changed. With `--save-signal` a resumed log may still repeat lines; no fix was tried, and `TestALiveSaveHoldsOnlyWhatWasPrintedBeforeIt` shows it. The pilot sees the rename and the printing through different channels, with no order between them.
