# Sound stores are called slow while a destination hangs

**Found by** an independent model tester of the operator's tools. **Open.**

**How it shows.** Jobs read outputs whose only copies are at a WebDAV server that has stopped answering. Within a minute `tess grid --check` warns that a store is far slower than its peers. A server that answers 503 did not show it.

**Cause.** A cache counts the time that a store waits for the destination as the store's own.

**What was tried.** Leaving out the waits that a store announces still showed it in 3 runs of 3. Also leaving out each request that the store put off showed it in 2 of 3. Neither was kept.

**Test.** `TestAWaitForADestinationIsNotHeldAgainstTheStore` is expected to fail.
