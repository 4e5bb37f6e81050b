# A damaged state left no room for its replacement

**Found by** an independent model tester of the matchmakers.

**How it showed.** A matchmaker whose disk was three quarters full set its damaged state aside, and never voted again.

**Cause.** Only an operator removed that folder.

**Fix.** If less than three times its size is free, the matchmaker removes it, once another member says that a majority has the state without it.

**Test.** `TestADamagedStateGivesWayToItsReplacementOnASmallDisk`.

**Cost.** On a small disk the damaged files cannot be studied afterwards.
