# 4164: A former colleague's upload changed what a listed job read

**Found by** an independent model tester of the fixes.

**How it showed.** Having moved to another group, Erin uploaded a new version, and Alice's task file read it by a bare name.

**Cause.** The fix of 3402 gave the version Erin's old groups, so it passed for a colleague's.

**Fix.** As for 4160: it goes to no group that she has left.

**Test.** `TestNewFilesGoToNoGroupThatTheirAdderIsNotIn`

**Cost.** None.
