# One deleted job excused a copy that was cut short

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** An owner had deleted one job from a folder of sole copies. A copy on another store's disk that lacked more then passed `apply`, the drain and the removal.

**Cause.** The fixes of 4951 and 4956 excused a folder that the store which goes did not find whole either.

**Fix.** It is excused only if the others see a file that this store writes there, so that both have one disk.

**Test.** `TestTheOneStoreThatSeesOnlyCopiesIsNotDrained`.

**Cost.** To go to another disk, a task whose sole copies were partly deleted must first be removed. The probe's file stays in `.tess-parts`, also where the other stores are of release 0.7 and cannot judge a folder.
