# A root pilot's jobs failed on a closed mount

**Found by** an independent model tester of the fixes.

**How it showed.** Each job used its three tries on `Permission denied`, in a `--mount` of mode 0700 with over 1,000 entries or on another file system than `--dir`.

**Cause.** A closed mount is opened by rebuilding it, and nothing was said where that cannot be done.

**Fix.** The pilot refuses to start, names the folder and says to `chmod o+rx` it. It does not notice a folder that passes 1,000 entries, or is closed, while it runs.

**Test.** `TestPermissionsThatKeepJobsOutAreHeeded`.

**Cost.** 0.5.0 ran such jobs, by lending them root's rights.
