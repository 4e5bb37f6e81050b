# No store could be taken off a shared disk after a user had deleted sole copies

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** After `rm -r skim/*` in a folder of sole copies, `apply` refused any shorter list of `stores`.

**Cause.** The fix of [4953](4953-copy-that-was-cut-short.md) took the folder for a copy that was cut short.

**Fix.** It passes if the others see a file that the stores which go write there. See [4958](4958-deleted-job-excuses-another-disk.md).

**Test.** `TestOnlyCopiesAreNotLeftWithStoresThatLackThem`.

**Cost.** A small file stays in that folder's `.tess-parts`.
