# Capabilities for a removed version of a dataset outlast its shares

**Found by** an independent model tester of the fixes to access, by reading.

**How it showed.** A guest opened version 1, its owner removed that version and ran `share --without`, and the caches still took the guest's capability. It lasts seven days.

**Cause.** A withdrawal named only the versions that remain, and a removal made none.

**Fix.** Both now also withdraw the shares of the name's removed versions, for groups that neither own them nor read the last version that remains.

**Test.** Two new losses in `TestEveryLossOfARightEndsEveryUseOfIt`.

**Cost.** Removing a restricted dataset may change the directory. Somebody who reads a removed version by one group, and the last version by another, must start their `run-local` again.
