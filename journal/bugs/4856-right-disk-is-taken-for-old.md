# After a start on old disks, a small group takes its right disks for old ones

**Found by** an independent model tester of the fix of [4784](4784-election-counts-as-start.md). Release 0.7.0 has it too. **Open.**

**How it shows.** Two matchmakers were started on old images, while only stores that knew nothing later were up. They confirmed nothing, as they should. With the right disks put back, they said that those were older than what the servers had seen, and asked for a restore. Nothing is lost.

**Cause.** A leader shows servers its point in the log even while it doubts its disk. A server keeps the newest, and one or two matchmakers take any server's word against themselves.

**Fix.** None was built. The leader could show no point until the stores have settled its doubt, but an admin's commands work before then, and those points guard them against an old disk.

**Test.** `TestASoleMatchmakersRightDiskServesAfterAnOldOneHasConfirmedNothing` is expected to fail.

**Cost.** None.

**In release 0.9** [a rule](../log-rule.md) has replaced what is described here.
