# A merge in an image failed on a variable that it inherited

**Found by** an independent model tester of the fixes.

**How it showed** `merge --image` of a task with `--env HOME=/tmp` was accepted, and failed three times.

**Cause** The fix of 1005 refuses such variables on the pilot, and a merge inherits all of its task's.

**Fix** A merge in an image does not inherit those that an image cannot take, and warns of each.

**Test** `TestAMergeInheritsOnlyWhatItCanUse`.

**Cost** None.
