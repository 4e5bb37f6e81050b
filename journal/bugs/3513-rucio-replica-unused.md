# 3513: a Rucio replica with another path was never used

**Found by** an independent model tester of the outside services, on a mock.

**How it showed.** A disk replica was damaged, and its job failed, though the tape had a good one.

**Cause.** An entry has one path, so replicas with another were dropped.

**Fix.** The catalogue keeps those paths beside the entry. Caches already turn last to the origins that an entry does not name, and such an origin now asks the leader for its own path. Rucio's adler32 must vouch for it.
Carrying the path in the entry was rejected: capabilities would have to cover it, and caches of 0.7 would refuse them.

**Test.** `TestAReplicaWithAnotherPathStandsInForADamagedOne`.

**Cost.** Each such read asks the leader. The paths are logged only past the gate `Mended`, so older datasets must be added again. A drain does not count such a replica.
