# An unmount during a delivery turned off the guard of mount points

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A group's disk was unmounted during an export. The next `--drop-copies` task went under the mount point.

**Cause.** The order under way made its folder again, and the fix of 4169 let a mount point pass that had any folder in it.

**Fix.** Only a claim makes a task's folder. And folders excuse a mount point only for a store that has never seen it mounted.

**Test.** `TestAFolderThatHasGoneIsNotMadeAgain`, `TestFoldersDoNotExcuseAMountPointThatThisStoreHasSeen`.

**Cost.** An operator who takes such a disk away for good must make a mark there.
