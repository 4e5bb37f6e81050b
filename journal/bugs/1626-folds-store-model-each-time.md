# A cross-validation stores its model for every task

**Found by** an independent model tester of the fixes; the fix of 606 caused it, and that of 1525 is incomplete.

**How it showed.** Each task sent one model and all folds but one. 16.5 MB of different bytes passed a quota of 100 MB at the seventh task. 0.5.0 takes all 15.

**Cause.** `filetree/pack.go` packed all evicted chunks together, so the model was evicted again with each fold that is left out.

**Fix.** The chunks of a pack that could not be used are cut into about four packs, between files. So each change costs a smaller part than the last, and a large file soon has its own.

**Test.** `filetree.TestTasksThatEachLeaveOutAnotherFileStoreLittleTwice`.

**Cost.** A shared tree that is often changed lies in more packs. Its files are still stored up to about four times.
