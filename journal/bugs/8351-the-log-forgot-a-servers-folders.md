# 8351: tasks were still delivered under a server's empty mount point

**Found by** an independent model tester of the fix of 8101, with a real XRootD server.

**How it showed.** The server's disk was not mounted, and either `tess admin verify` was run or the earlier tasks had been removed. `verify` passed, and a new task's only copies went under the mount point.

**Cause.** The log has no marked folder for a task that has been removed, or whose delivery has just been opened again. That left the stores' memory, but only the store that had made a claim had any, and when it refused, the leader asked the next.

**Fix.** Each store that sees a task's mark at a server remembers the `url`. The leader asks all that answer before it accepts an empty top, and one that remembers is enough.

**Test.** `e2e.TestTheStoresRememberThatAServersTopWasNotEmpty`.

**Cost.** A look at the store's own disk for each order. New, empty storage at an old `url` needs the file `.tess-destination`, as a folder does.

**What is left.** Stores remember nothing of what release 0.9 delivered until they next see it, so check that the disk is mounted before the first `verify`.
