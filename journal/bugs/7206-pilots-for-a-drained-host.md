# A factory spent its budget on a drained host

**Found by** an independent model tester of sites.

**How it showed** A local factory started pilots throughout a drain of its only host, and had no budget left when that ended.

**Cause** An offer heeded only drains of the whole site.

**Fix** Drained hosts are left out of where a factory's next pilot is expected. While all its last pilots landed on such hosts, none is wanted. It looks for other hosts once in 256 cycles.

**Test** `TestAFactoryPausesOnlyWhileAllItsPilotsLandOnDrainedHosts`.

**Cost** The first round of pilots is still spent, since an offer names no host. If a batch system puts all of a factory's pilots on a drained host though it has others, the factory waits for those cycles.
