# Software that is built through one link and added through another misses its files

**Found by** an independent model tester of the fixes.

**How it showed.** A build recorded a path through `~/work`, a link. It was added by its real path, and its job committed a default.

**Cause.** `software add` searches only for the typed path and the real one.

**Fix.** Open, and not attempted. It could take each absolute path in the files that ends in the folder's name, and keep one that leads to the folder.

**Test.** `TestSoftwareThatNamesAPathThroughAnotherLink`, expected to fail.

**Cost.** None.
