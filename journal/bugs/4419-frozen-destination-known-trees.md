# A frozen destination held up inputs whose trees were known

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** As [4368](4368-frozen-destination.md), once the stores had read the files before.

**Cause.** Nothing then waited for the destination until the blocks were due, when it was too late to tell of a stall.

**Fix.** A store reads one byte of such a file before it begins its answer.

**Test.** `TestACacheIsToldToComeBackWhileADestinationIsFrozen`.

**Cost.** One more request to the destination for each run of blocks. Not measured.
