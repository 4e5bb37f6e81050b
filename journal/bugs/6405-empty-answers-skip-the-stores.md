# Bans, revocations and drains did not wait for the stores (6405, 6605)

**Found by** two independent model testers.

**How it showed.** With every store frozen, `admin ban` returned at once with no warning. A restore then forgot the drains, and said that nothing was lost.

**Cause.** An admin's answer waited at its first byte, and an empty message has none. Users' answers had the missing step, in a branch of their own.

**Fix.** Both kinds of answer now go through one writer, which also checks when nothing has been written.

**Test.** `TestAnAdminsEmptyAnswerWaitsForTheStoresToo`.

**Cost.** These commands wait for two stores, or for ten seconds if those hang.
