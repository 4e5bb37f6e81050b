# Servers and pilots of 0.8 could still join (6003, 6008, 6609, and part of 3409)

**Found by** independent model testers and reviewers of release 0.9.

**How it showed.** A pilot of 0.8 ran old `--entries` and `--friend` tasks by its wrong rules (6003), started a saved job from nothing (6008), and made saves that bore no seal (3409).
A server of 0.8 that was off during an upgrade joined long afterwards (6609), and until then every server took tokens that had no proof.

**Cause.** Release 0.9 could run beside 0.8, so each rule that it added had a second behaviour, and a grid left that state only when it had seen no old server for ten leases.

**Fix.** Only 0.9 may run beside this release.

| Peer of 0.8 | What happens |
|---|---|
| A server | `Join` and `Watch` refuse it, and it exits with the cause. |
| A matchmaker | It also stops at the first queue command, since each has format 6 or more. |
| A pilot | The leader dismisses it at its first request, and the check names it. A relay gives it none of its stock. That was a second way in: a relay that was cut off did not ask the leader. |
| A grid, to this client | Its first change is refused with the cause. |

No server takes a token without a proof any more, and a leader tells those of 0.9 to do the same at its first change of the directory.
The gate `queue.Ruled`, the tags that kept tasks from old pilots, and the wait of ten leases are deleted. What reads 0.8's records, logs, saves and cached blocks stays.

**Tests.** `e2e.TestUpgradeFromRelease08` now opens a stopped grid and starts each old role against it, and `TestUpgradeFromRelease09` upgrades a running one.
Also `TestAnUpgradedGridDemandsProofsAtOnceAndRefusesServersOfRelease08`, `TestAPilotFromBeforeRelease09IsDismissedAndNamed` and `TestAJobGoesOnlyWhereTheLeaderWouldLetIt`.

**Cost.** A grid that still has a server of 0.8 must be stopped for the upgrade. A job that a leader of 0.8 started, and that still runs, runs again.

**Left.** A few fallbacks on the data path still serve only peers of 0.8, and do no harm: a relay's pull without a line, a cache that sends wide blocks, and a saver without chunks.
