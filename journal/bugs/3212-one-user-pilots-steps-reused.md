# A --fallback-user pilot's steps were reused for a colleague

**Found by** an independent model tester of access and trust.

**How it showed.** Bob's task committed text from a file on Alice's machine.

**Cause.** An attempt was marked as personal only if the pilot's token named one user.

**Fix.** It is marked too if the pilot runs one user's jobs for want of isolation, whether the leader or a relay started it.

**Test.** `TestTheWorkOfAPilotThatCannotIsolateIsPersonal`.

**Cost.** None.
