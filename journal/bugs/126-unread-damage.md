# The check passed over a matchmaker with a damaged table

**Found by** an independent model tester of the control plane's history.

**How it showed.** A member with a flipped bit passed `grid --check`. Another was replaced, the first then met its damage, and there was no leader. The error said that a running member did not answer.

**Cause.** Nothing read a table until it was needed. Members with empty disks all have id 0, and were tracked as one.

**Fix.** Each member checks every block of its tables at the start and from time to time, and fails the check until it has. Callers are tracked by address. With most states gone, the error names the backup from the survivor's folder.

**Test.** `TestDamageThatNothingReadsIsFound`, `TestWithMostStatesGoneTheWayOutIsNamed`.

**Cost.** One reader, at 4 MB/s at most. After a restart the check passes only when the tables have been read.
