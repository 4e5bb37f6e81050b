# A store that had just started made a needless third copy

**Found by** an independent model tester, as a test that failed about once in 200 runs on two cores.

**How it showed.** `TestAnUploadIsAtTwoSitesWhenItReturns` found its first object on three stores. In all of 8 repeats the receipts were from two sites, so nothing was at risk.

**Cause.** The store was wrong, not the test. Its first survey ran beside the upload, with a list of peers from before the last store had joined, and copied what it took for a single copy. A survey could also see one copy of an upload whose other was not yet synced.

**Fix.** No repair runs on a list of peers that lacks a store of the directory. Stores say which objects are being uploaded through them, and repair looks at those again afterwards.

**Test.** `TestASurveyMakesNoCopyOfWhatIsBeingUploaded`, `TestNoRepairRunsOnAViewThatLacksAStore`, and the old test.

**Cost.** One optional field in the stores' answers to each other. Speed is not measured.

**Afterwards.** The old test failed once more, in a full run on a busy machine, and not in 647 repeats on starved cores. By reading, under its lease of 0.4 s a store that is slow for a moment looks away, and an upload or a repair then rightly uses another. That was not traced. The test now has the default lease, with the same assertions.
It failed again while the machine's disk stalled for over 20 s: a store is passed over after a twentieth of a lease, which was 3 s. Freezing one for 8 s gives the same message. The test's lease is now an hour, with the same assertions, and it passes that freeze.
