# A dead cache's saves never got a second copy

**Found by** an independent model tester of the fixes.
**How it showed.** One of a held job's two holders died. Eight leases later the save had one copy beside a sound third cache, and the next replacement lost it.
**Cause.** Copies were doubted only when a peer left the directory or answered as a new start.
**Fix.** A peer that has been silent for two leases counts as gone, among caches and among stores.
**Test.** `TestWhatADeadCacheHeldGetsASecondCopyAgain`.
**Cost.** One round of checks and copies for each such silence. Not measured.
