# A store takes outputs under the mount point of its own folder

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** Two stores started with `--join` before their `--dir` was mounted, and jobs committed. They were stopped, mounted and started. 12 of 30 outputs were hidden under the mounts.

**Cause.** The fix of [3101](3101-late-mount.md) has nowhere to note that mount, and takes objects along only if it comes while the store runs.

**Why it is open.** One fix was built: the matchmakers noted each store's mount point, and a store waited if it came with the same token and path, an empty folder, and no mount there. That worked on real mounts. But it also stopped a store whose dead disk had been unmounted, and that was started again on the empty folder, as the manual allows. The two starts look alike, so it was undone.
The check now mentions a hidden folder when it names lost outputs. Left to try: give no output both its copies on stores that have lost their mounts, which would refuse nobody.

**Test.** `TestOutputsOutliveTwoStoresFoldersComingLateAcrossARestart` is expected to fail.
