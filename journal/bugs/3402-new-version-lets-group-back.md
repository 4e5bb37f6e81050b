# 3402: A new version let a dropped group back in

**Found by** an independent model tester of access.

**How it showed.** After `share --without top`, the next upload was readable by top. A colleague's `--extend` dropped readers.

**Cause.** The groups that read a version were those of whoever added it, or of its source tasks.

**Fix.** The leader copies them from the last restricted version, under a lock that keeps a share from coming between. Outputs of a private task gain no readers that way. Inheriting in the log was rejected, since it would not hold during an upgrade.

**Test.** `TestANewVersionHasTheReadersOfTheLast`

**Cost.** A share waits while a dataset is being logged (not measured). A version after a private one is private too, until it is shared.
