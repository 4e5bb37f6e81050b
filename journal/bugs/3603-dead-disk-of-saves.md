# A save on a cache's dead disk was never copied again

**Found by** an independent model tester of the caches.

**How it showed.** One disk died and its cache stayed up. `tess grid --check` named nothing. Ten leases later the other holder was lost, and the waiting job started from the beginning.

**Cause.** Repair followed only restarts and silence, and a cache vouched for a save from its index.

**Fix.** A server probes each disk that holds saves with a small synced write. If that fails or hangs, it names the disk, takes a new incarnation so that its peers repair as after a restart, stops vouching for what is there, and puts new saves on another disk. Before it vouches for any save it reads the file's last byte.
The saves are not forgotten, since the disk may come back with the only copy. They are still offered to a job that resumes.

**Test.** `TestASaveOnADiskThatHasGoneIsCopiedAgain`.

**Cost.** One sync every six seconds on a disk that holds saves. Rot in the middle of a save that has been proved once is still found only by its loader.
