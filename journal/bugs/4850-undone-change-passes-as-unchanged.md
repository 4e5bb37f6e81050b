# With one store up, a change that was undone passed as no change

**Found by** an independent model tester of the fix of [2392](2392-new-leader-refuses-reads.md), by reading.

**How it showed.** It did not show on processes. The last confirmed state lies somewhere between two entries, and a new leader answered any read whose records were the same at both. A record that went from A to B and back would be read as A, though only B had been confirmed.
We tried a submission and its removal, and `hold` and `release`. Each left another difference in the records that `status` reads, so the read was refused, but no rule saw to that.

**Cause.** Only the two ends were compared.

**Fix.** The leader applies the entries in between one by one, and refuses whatever any of them wrote. What the new leader has changed since no longer counts.

**Test.** `TestARevisitRefusesWhatWasWrittenMeanwhileEvenIfThatWasUndone`, which takes the place of `TestAStillOfWhatIsUnchangedRefusesTheRest` and has its cases.

**Cost.** A record that was written again with the same bytes is refused too.
