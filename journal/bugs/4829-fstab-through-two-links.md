# A mount point that fstab names through two links was overlooked

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store served from under the bare mount point.

**Cause.** The fix of 4684 did not look for links in a link's target.

**Fix.** It does, to a depth of eight.

**Test.** `TestAPathUnderAListedMountPointNeedsItsMount`.

**Cost.** None.
