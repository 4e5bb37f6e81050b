# No store could be taken off a shared disk after a user had deleted sole copies

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** After `rm -r skim/*` in a folder of sole copies, `apply` refused any shorter list of `stores`.

**Cause.** The fix of [4953](4953-copy-that-was-cut-short.md) took the folder for a copy that was cut short.

**Fix.** It passes if the stores that go see the folder, and do not find it whole either.

**Test.** `TestOnlyCopiesAreNotLeftWithStoresThatLackThem`.

**Cost.** What is left of such a folder is not compared.
