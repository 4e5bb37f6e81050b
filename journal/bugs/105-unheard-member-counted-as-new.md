# 105: a matchmaker that had not been heard counted as upgraded

**Found by** an independent model tester of the operator's tools.

**How it showed.** A new leader accepted a chain, or cut a job, while a silent member was still 0.4. That member's queue then differed for good, or it exited.

**Cause.** The gate asked only whether anybody was known to be old, from reports in the leader's memory.

**Fix.** Each matchmaker's vocabulary is logged in the registry when it joins or reports. One with no record knows only what it would need to open the queue's present format. Commands that 0.5 would misread also carry a version at which it stops.

**Test.** `registry.TestANewLeaderKnowsOnlyWhatMembersHaveSaid`, `queue.TestMembersNeedWhatTheRecordsHold`.

**Cost.** One field in the registry and one in `JoinRequest`. A member that has been down since before the upgrade holds this release's commands back until it returns or is removed. A queue that has already diverged cannot be detected.
