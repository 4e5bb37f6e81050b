# A damaged copy of sent files fed job after job

**Found by** an independent model tester of the pilots.

**How it showed.** One block of a pilot's kept copy of a sent file went bad while no job ran. Ten of ten later jobs committed the sum of other bytes. A small bundle could rot between two steps in the same way.

**Cause.** Kept copies were judged by their size and dates, which a failing device does not change.

**Fix.** Each file of a tree gets sums from the very bytes that matched its hash, and so does each file of a bundle. They are checked as a copy is made, before a kept copy is lent again, and after every run. A kept copy that fails is made again, and a run whose copy fails is discarded. The files of a restored save are checked after each run too. Software is now held to those sums as well, and no longer to what a first reading from the disk gave.

I kept the working copies, because a fresh copy for each step would cost more than reading one.

**Test.** `TestACopyThatHasRottedIsMadeAgain`, `TestACopyThatRotsUnderAProgramSpoilsItsRun` and `TestABundleThatRotsBetweenStepsIsFetchedAgain`.

**Cost.** Sent files are read twice more for each step, or once with `--stay-up`, usually from memory. A copy no longer shares its blocks with the original. Speed is not measured.
