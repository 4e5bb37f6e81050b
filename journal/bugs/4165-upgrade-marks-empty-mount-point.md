# After an upgrade, an empty mount point was marked as a destination's top

**Found by** an independent model tester of the fixes to access and deliveries.

**How it showed.** Release 0.7.0 had delivered to a folder. The upgraded grid made its first delivery while that disk was not mounted. `wait` exited 0 and the copies were dropped. Once the disk was mounted, `get` failed, and the real folder was refused for lack of the mark.

**Cause.** The fix of 3104 marked any top that the stores agreed on, though the log had deliveries there.

**Fix.** If the log has a delivery to the destination, a top with no folder in it is not marked. Stores also remember the names of the destinations whose marks they have seen, so a marked destination can still be given a new, empty folder.

**Test.** `TestAnEmptyTopIsNotMarkedIfTheLogHasDeliveriesThere`.

**Cost.** Marking a top reads the tasks' records (not measured). An operator who empties or moves a destination between the upgrade and its next delivery must make the mark. If every task that was delivered there has been removed, the top cannot be told from a new one.
