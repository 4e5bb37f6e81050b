# A job could not read a large output whose copies had been dropped

**Found by** an independent model tester of the operators' tools.

**How it showed.** An output that took 100 s to read from its destination had not reached a chained job after 300 s.

**Cause.** A store reads such a file through before it sends a block. It did so within the cache's request, so each time that the cache gave up, the reading began again.

**Fix.** The reading is shared, and outlives the requests. It ends only if the destination falls silent. The cache is told to come back, as by an origin.

**Test.** `TestTheReadingOfADroppedFileOutlivesItsRequestsAndTellsOfAStall`.

**Cost.** Several stores may read the file at once, since the cache moves on from one that takes long. Not measured.
