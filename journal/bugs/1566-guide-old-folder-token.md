# The guide offered a token that no longer brings back an old folder

**Found by** an independent model tester of the fixes; the fix of 1401 outdated the line.

**How it showed.** A store that was started with its old folder and its dead successor's token, as the guide said, exited.

**Cause.** That token is refused on purpose away from the successor's address.

**Fix.** The guide says to issue a new token. The server's message gives the cause of the join token's refusal, before that of the folder's own.

**Test.** `TestANewTokenBringsBackAnOldFolder` has both cases.

**Cost.** None.
