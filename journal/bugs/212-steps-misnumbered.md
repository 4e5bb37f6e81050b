# Kept steps were misnumbered, and `left_out` listed only ten inputs

**Found by** an independent model tester of steps and saves, and one of the commands.

**How it showed.** After a range that wrote no file, `step-1/` held the third range. A skipped step of 12 files listed 10.

**Cause.** A run with no outputs was taken for one with no entries. A report names at most ten inputs.

**Fix.** A run notes whether it had entries. The leader fills in the inputs from the job.

**Test.** `TestRangesGiveOneOutcomeWholeOrCut`, `TestNothingIsOmittedInSilence`.

**Cost.** None.
