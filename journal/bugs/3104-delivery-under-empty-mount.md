# 3104: A delivery went under an empty mount point

**Found by** an independent model tester of remote storage.

**How it showed.** A store saw an empty folder in place of the destination. `wait` exited 0, and the stores' copies were dropped.

**Cause.** The folder was trusted by its path. A second store looked only with `--drop-copies`, and not if one was listed.

**Fix.** A task's folder is begun only below the mark `.tess-destination`, and its own mark is checked after each order as well as before. The leader has the top marked once, if no store has ever seen a mark there and most stores with such a folder see the same one. Asking operators to make every mark was rejected, since it would stop every existing destination.

**Test.** `TestNothingIsDeliveredUnderAnEmptyMountPoint`, `TestATopIsMarkedOnlyIfTheStoresAgreeOnIt`

**Cost.** One more read for each order (not measured), and new fields between leader and store. An operator must make the mark if stores cannot write the top, or disagree on an empty one. Left: a folder that no store has ever seen mounted cannot be told from a new one.
