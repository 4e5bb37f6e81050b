# The lead bounced beside a sound member

**Found by** an independent model tester of the fixes.

**How it showed.** One member was low on disk and another cut off from the stores. The lead changed 11 times in a minute.

**Cause.** Each of the two reasons to hand over ignored the other.

**Fix.** A leader that is low on disk avoids members that are cut off and reach fewer stores than it does. Every hand-over now gains reach, or gains room at no loss of it, so none can be undone.

**Test.** `TestOnlyAMemberThatWouldGiveTheLeadBackFallsShort`, `TestALeaderThatIsLowOnDiskYieldsToOneWithRoom`.

**Cost.** While a leader is low on disk, every member asks every store once a second. If only a member that is cut off has room, submissions are refused. Not measured.
