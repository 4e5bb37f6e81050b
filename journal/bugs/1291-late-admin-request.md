# A late copy of an admin's request undid the next one

**Found by** a review of the control plane, by reading, and an independent model tester of the core.

**How it showed.** On release 0.5.0, behind a relay that held one connection's bytes back, an `unban` was repeated, and its first copy arrived after a `ban` and lifted it.

**Cause.** Admins' requests had no key, and the client sends one again to the next matchmaker.

**Fix.** The client reads the directory's epoch, and the change takes effect only at that epoch; otherwise it reads again. Each such request raises the epoch, even if it changes nothing, so it outdates all that were sent before it.

That left a `key rotate` or `token issue` whose answer was lost making a second key or token. Each request now has a random key too. The registry remembers the one that last rotated, and a token's id is a hash of it.

**Test.** `TestALateCopyOfAnAdminsRequestUndoesNothing`, `TestARotationWhoseAnswerIsLostMakesOneKey` and `TestAnIssueWhoseAnswerIsLostMakesOneToken`.

**Cost.** One more call for each change. Two optional headers, which an older leader ignores.
