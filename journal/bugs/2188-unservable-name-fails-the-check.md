# 2188: a name that one origin could not serve failed the check of a sound drain

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** A file's other name was an absolute symlink at one origin. The check said that it could not tell, though another origin had both names.

**Cause.** The fix of 2042 looks up the other names, and one that was refused failed the whole listing.

**Fix.** An origin that stays lacks a name that it cannot serve. At an origin that is draining, such a name still fails the check.

**Test.** `datasets.TestAnOtherNameThatOneOriginCannotServeDoesNotFailTheCheck`.

**Cost.** None.
