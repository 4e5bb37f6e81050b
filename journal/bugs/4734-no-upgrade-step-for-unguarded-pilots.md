# No upgrade step said that some pilots now exit

**Found by** an independent model tester of the fixes.

**How it showed.** A pilot that may not check connections stopped at the upgrade.

**Cause.** The fix of 609 had no entry in the changelog.

**Fix.** The changelog and the page on Kubernetes now give the step.

**Test.** None; it is a text.

**Cost.** None.
