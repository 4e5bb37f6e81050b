# Software that is built through one link and added through another misses its files

**Found by** an independent model tester of the fixes.

**How it showed.** A build recorded a path through `~/work`, a link. It was added by its real path, and its job committed a default.

**Cause.** `software add` searches only for the typed path and the real one.

**Fix.** It takes each absolute path in the files that ends in the folder's name, or goes on with a name at its top, and keeps those that lead to the folder. Jobs see the software there too. Two such paths are refused, unless `--at` chooses.
A path with a space in it, or inside an archive, is still found only if it is the typed or the real one.

**Test.** `TestSoftwareThatNamesAPathThroughAnotherLink`.

**Cost.** `software add` reads the files once more. It is not measured.
