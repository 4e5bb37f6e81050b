# A restore still let kept outputs expire in two ways

**Found by** an independent model tester of the fix of [4670](4670-restore-forgets-keep-and-withdrawal.md).

**How it showed.** The restore read only a store that had missed a `tess keep`. Or the outputs were kept by a dataset that `--backup-only` forgot. Either way they were deleted.

**Cause.** Any log counted as complete, and only the times themselves were compared.

**Fix.** Every expiry is lifted unless the log was read with at most one store missing. So is that of a task which a forgotten dataset was made of.

**Test.** `TestGoingBackToABackupDeletesNothingThatWasKeptAndSharesNothingAgain` and `TestATaskThatAForgottenDatasetKeptDoesNotExpire`.

**Cost.** After more kinds of restore, owners must remove old tasks themselves.
