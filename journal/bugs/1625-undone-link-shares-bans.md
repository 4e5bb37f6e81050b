# An undone link still tied two people's bans

**Found by** an independent model tester of the fixes; the fix of 1422 is incomplete.

**How it showed.** After `link carol bob` and `link bob bob`, a ban of either name refused both people. 0.5.0 does not.

**Cause.** `orderLink` only outranked the old link, and `namesOf` still counted it.

**Fix.** A link is marked as unused until the account logs in under it. One that is outranked while unused is no name of the account. A name under which it has logged in still shares its bans.

**Test.** The part on Dan and Erin in `internal/e2e/login_test.go`.

**Cost.** A field in a link, behind the gate of its order, and one write at the first login under it.
