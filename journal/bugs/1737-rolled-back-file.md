# 1737: a file that was rolled back gave the withdrawn version

**Found by** an independent model tester of the clients.

**How it showed.** A link went from v1 to v2 and back, and a user who is no admin added it from a list each time. A task file that named the path committed v2.

**Cause.** The third list shared the first entry. A path means its last entry, and one user's word may not reorder them.

**Fix.** Such a list gets an entry of its own, unless the one that the path means to that user has the same hash. That user gets it at once, and others once it has been read.

**Test.** `catalog.TestAPathMeansWhatAUserListedLast`.

**Cost.** A file that is rolled back and listed by such a user is fetched again.
