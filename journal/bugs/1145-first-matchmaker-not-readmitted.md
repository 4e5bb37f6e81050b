# The first matchmaker, emptied while there was no leader, was never let in

**Found by** an independent model tester of the fixes.

**How it showed.** After a power cut it was started empty with its `--join` token. It waited for a leader, and the others for it.

**Cause.** Without a leader only the token that a member had joined with was accepted, and the first member has joined with none.

**Fix.** Any unrevoked token of that name is accepted at the logged address, as a leader would accept it.

**Test.** `TestAMatchmakerIsReadmittedWithATokenThatItNeverJoinedWith`.

**Cost.** None.
