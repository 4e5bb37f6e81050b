# 1961: a pinned file failed beside sound copies

**Found by** an independent model tester of the fixes.

**How it showed.** On an XRootD cluster with `latest -> v2`, every job of `v2` failed once the first data server died, or another gained a copy.

**Cause.** The pin of [1739](1739-xrootd-keeps-the-link.md) kept only the first copy's inode, and any other inode was taken for a link that had moved.

**Fix.** A first read now needs one proof that the name has not moved, and has several to choose from: the listed inode on any data server, at any origin that it was compared with, or the same bytes under all the names that it was chosen from.

**Test.** `catalog.TestAPinGoesByTheInodeWhereItIsKnown`, `origin.TestAListingTellsTheInodeOfEveryCopy`, `datasets.TestOneOriginVouchesForAPinnedFileThatAnotherHasCopied`.

**Cost.** A stamp for each copy in a cluster. See [1965](1965-moved-archive-fails-pinned-files.md) too.
