# A mark that was made before the mount let a store start without its disk

**Found by** an independent model tester.

**How it showed.** An operator ran `tess store init` too early, mounted the disk, and ran it again. At a later boot without the disk, the store took the empty folder under the mount, and the check printed `ok`.

**Cause.** A mark is spent by the join that it allows, but the mount hid this one, and the leader believed a mark of any age.

**Fix.** A store says when its folder was marked, or else when it started. A mark under the mount on which it last ran counts only if it is later than that run's start.

**Test.** `TestAStoreIsLetInOnlyWhereItWasMade`.

**Cost.** Each start of a store logs one change. If the machine's clock has gone back, a new mark under the old mount is refused until it has caught up.

**What stays.** A store judges the marks of its further disks by itself, and still believes one of any age. The manual now says to delete such a mark.
