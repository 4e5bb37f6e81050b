# After an upgrade, stores took outputs under their disks' mount points

**Found by** an independent model tester of the fixes to the stores, by reading.

**How it showed.** Two stores first started as this release before their `--disk` was mounted. They were stopped, mounted and started, and 7 of 30 outputs were hidden.

**Cause.** Release 0.7.0 does not note where its disks are mounted, so an empty mount point looked like a new disk.

**Fix.** A store that finds a disk empty at its start counts as emptied, as in [4061](4061-unmounted-own-folder.md), and sends second copies to one that has not. That does not help if all the stores have. Refusing was rejected, since operators do add disks at an upgrade.

**Test.** `TestAStoreThatFindsADiskEmptyCountsAsEmptied`.

**Cost.** For a day after two stores get new disks, the others get more than their share.
