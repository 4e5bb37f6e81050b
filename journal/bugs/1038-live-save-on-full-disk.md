# A live save that a full disk had cut short was kept

**Found by** an independent model tester of the core.

**How it showed.** The next pilot resumed from it, and the job committed without 10 of its 30 lines.

**Cause.** Only a run's end looked at the disk.

**Fix.** A live save passes the same check as any other work: see [the full disk](206-full-disk-short-output.md).

**Test.** `TestNothingIsKeptOfARunDuringWhichTheDiskWasFull`.

**Cost.** None beyond that.
