# A relay whose disk hung kept an old directory

**Found by** an independent model tester of the core.

**How it showed.** It went on relaying, so its pilots never learned that a cache had moved, and their jobs failed.

**Cause.** Every server saved a new directory before it used it, in the one loop that watches for them.

**Fix.** The save runs beside that loop, which waits a second for it at most. A server whose save has hung for a lease fails the check.

**Test.** `TestAWriteThatHangsHoldsUpOnlyItsOwnStart`.

**Cost.** None measured.
