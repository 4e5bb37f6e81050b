# A stray word became a merge's command

**Found by** an independent model tester of the clients.

**How it showed.** `tess merge T --send add.sh lib.sh -- sh ...` ran `lib.sh sh ...`.

**Cause.** The fix of 1923 was only in `submit`.

**Fix.** `merge` refuses a second word before `--`.

**Test.** `cli.TestAStrayWordDoesNotBecomeAMergesCommand`.

**Cost.** None.
