# One slow clock stopped `get` and every chain

**Found by** an independent model tester of the core.

**How it showed.** With a leader 8 days behind, the stores took each new right to read for expired.

**Cause.** It was dated by the leader's own clock.

**Fix.** Rights to read and issued tokens go by the group's time, as sessions do.

**What stays open.** Certificates, and the server that checks a token, still go by one clock, as `docs/reference/promises.md` says.

**Test.** `TestRightsToReadGoByTheGroupsTime`.

**Cost.** None.
