# One user can change the directory as often as they like

**Found by** a model's review of what the fixes to access cost, by reading.

**How it showed.** Each `share --without` logs a directory, and sends it to every server and pilot. Nothing limited the rate. No overload was reproduced.

**Cause.** Withdrawals were the first change of the directory that a user could make.

**Fix.** Each user may make 60 at once, and then one a second. A request waits before its share ends, and holds no lock meanwhile, so no share ends without its withdrawal, and other users do not wait.

**Test.** `TestAFloodOfWithdrawalsSlowsOnlyItsUser`, which tries the limit alone.

**Cost.** A script that removes or unshares more than 60 datasets goes on at one a second. A new leader allows a new burst.
