# 2182: a disk that was moved or retired refuses each add of a folder above it

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** After `mv pool/new pool/2026` with a disk inside, adding `pool` was refused, also with `--skip-empty-folders`, and the advice did not help.

**Cause.** Since the fix of 2026 the origin takes a mount point that is gone for a disk that is away.

**Fix.** The refusal names one command, `tess admin forget`, which ends it: see [absence](../absence.md).

**Test.** `datasets.TestAFolderThatWasListedIsThereUntilAnAdminSaysOtherwise`.
