# After a cache's disks changed, a spread file took its room twice

**Found by** an independent model tester of the last fixes.

**How it showed.** A cache got another `--disk`, had them reordered, or was upgraded from 0.7.0. A job that had run before then stalled for want of room, with inputs of about half of the cache.

**Cause.** It came with the fix of [3607](3607-many-disks-refetch.md). Blocks that now belonged on another disk were fetched again, and the file's rank protected the old ones too.

**Fix.** At the start, and whenever a disk comes or goes, a disk that holds another's stripes of a file drops its share of that file.

**Test.** `TestStripesThatHaveMovedToAnotherDiskFreeTheirRoom`.

**Cost.** Those shares are fetched again, also when a disk returns after others have stood in for it.
