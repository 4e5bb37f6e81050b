# 1962: a link on one data server counted twice

**Found by** an independent model tester of the fixes.

**How it showed.** `run2` was on two data servers and `latest -> run2` on the second. The task committed run 2 twice.

**Cause.** A listing told only the inode of each path's first copy.

**Fix.** It tells them all, and names that share any inode, even through a third name, are one file. The name on the most data servers counts, since a link is only where its file is.

**Test.** `datasets.TestALinkOnAnyDataServerCountsOnce`, `datasets.TestNamesAreJoinedAcrossDataServers`, `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`.

**Cost.** A path that is a link on one data server and a file of its own on another is compared at the add, as between origins, and refused if that takes over 10 s.
