# 7009: one large removal stopped every commit

**Found by** an independent model tester of release 0.9.

**How it showed.** A user removed 1,000 outputs from disks that took 60 ms to delete a file. Another user's job of one line took 61 s, and the check called all stores down.

**Cause.** A store unlinked up to 1,024 packs under the lock that orders its uploads. An upload counts its wait for that lock as a hung disk, and all stores get a tombstone at once.

**Fix.** A deletion only changes the index, where it notes the bytes as garbage. One goroutine for each disk frees those without the lock. The note is in the same batch as the deletion, so a crash leaks no room, and a start never lists garbage again.
The same mistake was in three more places. The flush before a surplus copy goes and the rereading of an unreadable pack now run without the lock. A task's tombstone replaces those of its jobs 1,024 at a time, and each slice goes on where the last ended.

Freeing in the caller, after the lock, would have been less code. But a store would then hear no later tombstone until its disk had finished, and a crash would have leaked what was left.

**Test.** `packs.TestUploadsGoOnWhileADiskFreesAPack` and `TestGarbageIsFreedAfterARestartAndNeverListedAgain`. In the tester's case, the jobs now take 0.1 to 0.3 s.

**Cost.** A full disk has room again only once it has freed the bytes, as before, but a store's used bytes fall first. The index has a new kind of key, which release 0.9 ignores.
