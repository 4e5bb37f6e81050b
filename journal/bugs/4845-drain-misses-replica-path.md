# An origin with the only sound replica could be removed, if Rucio gave it a path of its own

**Found by** an independent model tester of the fixes to the stores, by reading.

**How it showed.** One origin had a damaged replica, and another a sound one under another path. The second could be removed.

**Cause.** A drain asked every origin for the catalogue's path.

**Fix.** Each origin is asked for the bytes of its own replica. A sound one under another path also lets the first origin go, which was refused before.

**Test.** `TestADrainReadsEachReplicaByItsOwnPath`.

**Cost.** Such replicas are read during a drain, unless their archive keeps their adler32.
