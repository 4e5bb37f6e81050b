# The check took the word of a leader of release 0.4

**Found by** an independent model tester of the known limits.

**How it showed.** In mid-upgrade the check passed 0.1 s after a store came back empty. After the next store's turn, 196 of 600 outputs were lost.

**Cause.** The command printed whatever the leader said, and release 0.4 judges by stale reports.

**Fix.** When an older leader finds nothing, the command has an upgraded follower check the stores against its own log. Refusing outright would have left an upgrade with no check until its last matchmaker. If no matchmaker is upgraded, the check fails on a grid of 0.4. On a grid of 0.5, whose leader does ask the stores, it fails with `--deep` or during a store's drain, and otherwise says what 0.5 says.

**Test.** `TestUnderAnOldLeaderAnUpgradedMatchmakerChecksTheStores`.

**Cost.** One new call, `Copies.Check`. With stores of 0.4, the follower compares every output after each restart of one. Not measured.
