# A mount point that fstab names through a link was overlooked

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A store served from under the bare mount point.

**Cause.** The second fix of [4061](4061-unmounted-own-folder.md) followed the links of the store's path, and not those of the listed point.

**Fix.** It follows those that lie in the folders above the path. To follow all could hang on a dead mount that the store does not need.

**Test.** `TestAPathUnderAListedMountPointNeedsItsMount`.

**Cost.** None.
