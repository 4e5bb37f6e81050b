# A cache could pass its size just after a crash

**Found by** `TestRandomWorkWithPowerCuts`, once, on a busy machine, and traced by an independent model checker of the change to that test.

**How it showed.** With the index gone and the sweep slowed, a store of 6.3 MB held 11.2 MB. The excess went when the sweep ended.

**Cause.** The store serves while it sweeps, and its writes did not count the files that the index has lost.

**Fix.** A store that closes ends its index with a mark. Without it, or with any damage, blocks are written only after the sweep. Saves do not wait: they have the room that blocks always leave them.

**Test.** `TestWritesDuringTheSweepStayWithinTheSize`, `TestOnlyAWholeIndexOfAClosedStoreIsKnownToListAll`. `TestRandomWorkWithPowerCuts` no longer waits for the sweep.

**Cost.** After a crash, and once at the upgrade, a cache fetches nothing until it has looked at each of its files. It serves what it has meanwhile.
