# `token revoke` took any word of twelve letters

**Found by** an independent model tester of the operator's tools.

**How it showed.** An id in capitals, a mistyped id or a holder's name was revoked without a word, and the token worked on.

**Cause.** Only the length was checked.

**Fix.** Case is folded, and the matchmaker refuses what cannot be an id. The command refuses an id that is not listed, unless it is given the token itself or `--unlisted`: logins and the tokens of 0.4 are on no list.

**Test.** `TestWhatAUserWasGivenEndsWithHerRight`.

**Cost.** One more call.
