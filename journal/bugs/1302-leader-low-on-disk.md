# A leader that was low on disk kept office

**Found by** an independent model tester of the core.

**How it showed.** It refused every submission, beside two members with all their room.

**Cause.** Admission looked only at its own disk, and nothing handed over for that.

**Fix.** Below that limit it hands over to a member that reports at least as much room as it needs itself. So two members cannot pass the lead to and fro for want of room; see also 1402.

**Test.** `TestALeaderThatIsLowOnDiskYieldsToOneWithRoom`.

**Cost.** One `statfs` a second.
