# A store's drain took a folder's mark for its sole copies

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** The store that stayed had a copy from before the task ended. The drain and the removal passed, and 3 of 4 jobs were lost.

**Cause.** The fix of [4848](4848-drain-of-the-store-that-sees.md) looked only for the mark.

**Fix.** The folder is judged as in a move, by its manifest or its count of jobs. The leaver is still asked if the others' disk hangs.
The check stops after 16 s, with the oldest folders unseen. To refuse then would keep a store for as long as a destination hangs for all.

**Test.** `TestTheOneStoreThatSeesOnlyCopiesIsNotDrained`.

**Cost.** Up to 16 s.
