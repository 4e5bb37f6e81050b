# Removing datasets that were never shared is rationed too

**Found by** an independent model tester of the fixes to access.

**How it showed.** After about 60 removals in a row, each `tess dataset rm` took 1 s, where it had taken 0.05 s.

**Cause.** The fix of [4611](4611-withdrawals-have-no-limit.md) has every removal wait its turn, though only that of a shared version can withdraw anything.

**Fix.** A removal waits only if some version of the name is restricted, and has a group of readers other than the one that owns it. Only those can lose it.

**Test.** `TestRemovingADatasetThatNobodyCanLoseIsNotRationed`.

**Cost.** One more read for each removal. Uploads and outputs that a user's groups can read are still removed at one a second, after 60.
