# A moved matchmaker's old copy ran under the same id

**Found by** an independent model tester of the operator's tools.

**How it showed.** A folder was copied to a new machine, and the old machine booted again. Acknowledged tasks were lost, or no leader was elected.

**Cause.** Members sent to whichever address last spoke for an id, so one copy acknowledged entries and the other voted without them.

**Fix.** An id takes part from one address. A folder that starts elsewhere is given a new id. Without a leader it claims the old one, and recovers only once every other member has stopped listening to the old address. The old copy does not report, evicts no member that is at work, and exits when it reaches the new one.

**Test.** `TestTheOldCopyOfAMovedMemberDoesNotVote`, `TestEveryMemberMovesAtOnce`, `TestSeedsWithEarlyDisksAndMovedMembers`.

**Cost.** A moved member is a learner for a moment. When most move at once, the election comes 3 s later. Messages have new fields, which release 0.5 ignores; the fence holds once all members are upgraded.
