# An undone link still ties two people's bans

**Found by** an independent model tester of the fixes; the fix of 1422 is incomplete.

**How it showed.** After `link carol bob` and `link bob bob`, a ban of either name refused both people. 0.5.0 does not.

**Cause.** `orderLink` only outranks the old link, and `namesOf` still counts it.

**Why it is open.** It was found in the round's last hour, and no fix was tried. Nothing tells a slip from a name that the account really used, so passing over outranked names would let a banned person keep an older name's token.

**Test.** `known-issues/1625-undone-link-shares-bans.py`, which is expected to fail.
