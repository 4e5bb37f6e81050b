# A disk that hung at a cache's start idled each restarted job that had no save

**Found by** an independent model tester of the fixes for regions.

**How it showed.** Each such job waited five leases in its slot.

**Cause.** The fix of [3608](3608-returning-disk-hides-saves.md) had the cache give no empty listing until all its disks had loaded.

**Fix.** It withholds that only from a job that is known to have saved.

**Test.** `TestSavesAreFoundOnEveryDisk`.

**Cost.** A first save that nobody was told of is missed while its disk loads.
