# One upload of any size passed a group's quota

**Found by** an independent model tester of the fixes to access.

**How it showed.** An upload of 10 MB was taken under a quota of 1 MB, and held the colleagues' tasks. No release had the holds.

**Cause.** The new bill looked only at what the group stored already.

**Fix.** It adds the upload's size, as a user's quota does.

**Test.** `TestUploadsAndSoftwareCountAgainstAGroupsQuota`.

**Cost.** None.
