# 2045: a relay whose disk hung handed out no work

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a few seconds with no leader, a relay's disk hung. Its region ran nothing for as long as that lasted.

**Cause.** Since the fix of 805, the first binding after such a spell removed `handed.v1` and synced its folder, under the lock of every call.

**Fix.** The disk is touched without that lock, and the one binding that outdates the copy waits for a second at most.

**Test.** `relay.TestBindingsLeaveThoughTheDiskHangsWithACopyOnIt`.

**Cost.** If the relay dies while its disk hangs, and starts within ten minutes with no leader, its record may lack some bindings. A full cache may then evict a file that it has to fetch again.
