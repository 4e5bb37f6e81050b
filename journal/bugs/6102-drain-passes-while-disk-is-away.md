# 6102: "I cannot see my disk" counted as "I have no good copy"

**Found by** an independent model tester.

**How it showed.** A draining origin's disk was away for some seconds. A damaged copy of the same size at another origin then counted as handed over, even after the disk was back, and the only sound origin could be removed.

**Cause.** The drain objected only to a failed reading or to another hash. A missing or empty folder was neither, and the verdict was remembered. The background comparison of a mirror that had missed a first read had the same mistake.

**Fix.** One function, `tells`, says whether an origin's answer is one, for a first read, a drain and the background comparison. A drain that gets none names the file and advises to mount the disk or run `tess admin forget`. The background comparison comes back after ten leases. Neither remembers anything.

**Test.** `datasets.TestADrainTakesNoCopyOnTrustWhileItsOwnDiskIsAway`.

**Cost.** An operator who moves a folder of unread files with no checksum off a draining origin must now say so with `tess admin forget`.
