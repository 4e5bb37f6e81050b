# A job that lifted a site's soft limit on files always failed

**Found by** an independent model tester of the fixes.

**How it showed.** A script said `ulimit -f unlimited` and wrote a larger file. Every run was discarded.

**Cause.** The [fix for such limits](3205-site-file-limit.md) took any file of at least that size for a cut one.

**Fix.** Only a file of exactly the soft or the hard limit's size counts.

**Test.** `TestAProgramMayLiftASitesSoftLimitOnFiles`.

**Cost.** None.
