# 4162: Removing a dataset let a dropped group read the next version

**Found by** an independent model tester of the fixes.

**How it showed.** After `share --without top`, `dataset rm` and an upload, top read the upload.

**Cause.** Readers were inherited only from versions that remain.

**Fix.** If none remains they come from the last removed one, if that was the caller's.

**Test.** `TestARemovalLetsNoGroupBack`

**Cost.** A name that was private stays so for its owner, until it is shared.
