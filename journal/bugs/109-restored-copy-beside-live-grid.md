# A restored copy ran beside another group

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup that was started as a drill took a live member's place in the directory, and users' tasks went to it. A backup restored on all three members gave three leaders.

**Cause.** `Join` did not know the caller's group, and a sole member led whatever other group it met.

**Fix.** A matchmaker's calls name its group, and the leader refuses another's. A sole member does not start while another group of its grid could elect a leader, and stops leading while one has a leader. Servers never return to a group that they have left.

**Test.** `TestARestoredCopyWaitsWhileTheGridRuns`, `TestASoleLeaderServesOnlyThoseWhoseHistoryItHas`, `TestAServerTellsTheNewestHistoryItHasSeenAndNeverGoesBack`.

**Cost.** A restored grid waits until old matchmakers that still run are stopped. Copies restored on several members may all wait, until all but one are emptied.
