# An empty or cut answer from Rucio was refused with a false cause

**Found by** an independent model tester of the clients.

**How it showed.** An empty status gave "it has no files", for good. A list of replicas that was cut between two lines gave "no available replica".

**Cause.** What Rucio had not said was taken for zero, or for none.

**Fix.** An empty status is a fault that may pass. A file that the list of replicas leaves out is still refused unless another origin has it, but the message says that the list may have been cut, and to try again.

**Test.** `TestAnEmptyStatusIsNoEmptyDataset`, `TestAStreamThatEndsEarlyHidesNoFile`.

**Cost.** None.
