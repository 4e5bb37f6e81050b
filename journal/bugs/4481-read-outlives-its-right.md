# A read that had begun outlived its right

**Found by** an independent model tester of the fixes to access.

**How it showed.** A `tess cat` gave the whole file, though its share had been withdrawn, or its user banned, after the first byte.

**Cause.** A cache checked the capability once for each request, which may be for a whole file.

**Fix.** It checks again before it sends more, whenever the directory has changed.

**Test.** `TestAReadEndsWithItsRight`.

**Cost.** One comparison of pointers for each send (not measured). A store still finishes a request that it has begun.
