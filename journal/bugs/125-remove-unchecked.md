# `node remove` checked nothing for a store that was down or unheard

**Found by** independent model testers of clients' histories and of the operator's tools, by reading.

**How it showed.** In a test: with two of three stores down, one could be removed, and its token revoked, though it had outputs' only copies.

**Cause.** The guard looked only at a store that was up, by its last report.

**Fix.** The leader asks all the stores. Those that answer must have counted their copies as things stand, read their disks as for a check, and have no single copy. The leader waits some seconds for that: at first it did not, and a fault test's removal was refused over an upload that a killed pilot had just broken off. If the leaver is silent and more than one store has changed since the last audit, every output in the log is looked up on the others.

**Test.** `TestAStoreIsRemovedOnlyOnEvidenceFromThoseThatStay`, `TestAStoreThatIsDownIsRemovedOnlyOnceItsOutputsHaveTwoCopies`.

**Cost.** A dead store can be removed only after two leases and its repair. If outputs were lost with it, their jobs must be removed first, or it must be started empty and drained.
