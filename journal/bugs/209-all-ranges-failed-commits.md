# A cut job whose every range failed committed with no output

**Found by** an independent model tester of steps and saves.

**How it showed.** It could be neither merged nor retried. Uncut, it failed.

**Cause.** The leader fails a job that leaves out all its steps, and a piece with no entries left out none.

**Fix.** A run notes whether it had entries. If none that had any succeeded, the report leaves out all the steps.

**Test.** `TestRangesGiveOneOutcomeWholeOrCut`, with seeded jobs and cuts.

**Cost.** One more field in a save's note, which 0.5.0 ignores.
