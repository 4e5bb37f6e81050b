# Two deletions rested on copies that nobody had read

**Found by** an independent model reviewer of the design, by reading.

**How it showed.** It did not show in use. A test then showed a good copy, which had only been unreadable for a moment, deleted beside two rotten ones.

**Cause.** A dropped copy's bytes went once two other stores' indexes listed the object. The log's old state went once the new one was synced.

**Fix.** The two stores read their copies first, and a new state is read back from the disk.

**Test.** `TestADroppedCopyIsKeptUntilTwoOthersHaveBeenRead` and `TestAStateThatDoesNotReadBackReplacesNone`.

**Cost.** Two more readings for each damaged object, and one for each state. Not measured.
