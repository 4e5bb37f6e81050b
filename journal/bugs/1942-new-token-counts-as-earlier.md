# After time was taken back, a server's new token counted as the earlier one

**Found by** an independent model tester of the operator's tools; the fix of 1306 brought it.

**How it showed.** A store's token was issued while the clocks were nine hours ahead. Once they were right, the store exited with any new token: "another store-3 has joined with a later token".

**Cause.** Tokens were ordered by their dates, which no longer only rise.

**Fix.** They are ordered by the point in the log that each names, and one of the present group is later than one from before a restore or an upgrade. So a new token always wins.

**Test.** `TestTokensAreOrderedByTheLogThoughTimeWasTakenBack`.

**Cost.** None.
