# Giving a cache a disk back hid its saves

**Found by** an independent model tester of the caches.

**How it showed.** A cache ran without its first disk, and was restarted with both. A waiting job started from the beginning, though its save was whole on the second.

**Cause.** Only the first disk with a folder for saves was read, even if that was empty.

**Fix.** All disks are read, and each save knows its own. One that is slow to load is read when it has. Until then the cache does not say that it has no save of a job.

**Test.** `TestSavesAreFoundOnEveryDisk`.

**Cost.** None.
