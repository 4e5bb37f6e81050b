# After a restore, an emptied matchmaker could take a seat in the old group

**Found by** an independent model tester of the operator's tools.

**How it showed.** With two of four members back on their old disks, the one that was started empty never voted.

**Cause.** It took reports from both groups, found half of the old voters intact, and took its name's place among them.

**Fix.** It takes no place while any report is from another group.

**Test.** `TestAnEmptyDiskTakesNoSeatInAGroupThatARestoreHasReplaced`.

**Cost.** None.
