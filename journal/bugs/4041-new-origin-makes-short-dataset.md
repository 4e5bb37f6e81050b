# 4041: After an origin was replaced, an absent folder made a short dataset

**Found by** an independent model tester of the operator's tools.

**How it showed.** `dataset add` gave 3 files of 6.

**Cause.** Files that had been seen only at a removed or draining origin were expected nowhere.

**Fix.** They are expected at any origin that stays. If none stays, the draining ones are asked.

**Test.** `TestAFolderIsMissedAtADrainingOrigin`

**Cost.** An admin must say that a folder is gone, if it went with the old origin.
