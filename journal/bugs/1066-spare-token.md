# A removed server came back on a spare token

**Found by** an independent model tester of the operator's tools.

**How it showed.** With an empty folder and the spare that the guide says to keep, it joined again and got the newest keys.

**Cause.** Removal revoked only the token with which it had last joined.

**Fix.** Removal revokes every listed token of that name and role. Tokens issued before 0.5.0 are on no list.

**Test.** `TestARemovedServerHasNoTokenLeft`.

**Cost.** A server that is to take a removed one's name needs a token issued after the removal.
