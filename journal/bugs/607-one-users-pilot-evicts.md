# A token for one user's jobs cost other users their attempts

**Found by** an independent model tester of the guards.

**How it showed.** A pilot with an `--only-user` token took the name of a shared pilot, whose job was begun again elsewhere.

**Cause.** A newcomer was taken for the successor of whichever pilot of the site had its name.

**Fix.** A pilot that serves one user succeeds only a pilot of that user, and the relay keeps their incarnations apart.

**Test.** `TestOneUsersPilotDoesNotReplaceASharedOneOfItsName`.

**Cost.** None.
