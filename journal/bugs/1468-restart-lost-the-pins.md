# 1468: a cache with no leader evicted a bound job's blocks

**Found by** an independent model tester of the fixes.

**How it showed.** The origin sent a running job's input twice: after its cache restarted with no leader, or when the cache alone was cut off and the job was bound meanwhile.

**Cause.** The fix of [805](805-refetch-through-memory.md) evicted whatever was not pinned when the leader was silent. Pins did not outlast a restart, and a cut-off cache gets no new ones.

**Fix.** A cache keeps its pins on disk, with their time. Every later binding has passed through a relay of its region, so it asks each relay for those files, and keeps them too.
If any relay cannot answer for the whole time, it evicts nothing for a reader.

**Test.** `cache.TestACutOffCacheKeepsTheFilesOfJobsThatWereBoundMeanwhile`, `TestACutOffCacheEvictsNothingIfARelayCannotTell`, `relay.TestABindingIsRecordedBeforeItsPilotHasIt`.

**Cost.** A new call from caches to relays, with a token that the leader hands out; the file `pins.v1`; and about 20 MB in a relay.
With no leader and a relay that cannot tell, a file that outgrows the cache's memory is fetched for each reader, as in 0.5.0.
The relays' answer is used for a quarter of a second, so a job that starts in that time may find a block gone, as if it had started just after.
