# A sole matchmaker forgot its newest writes

**Found by** an independent model tester of the known limits.

**How it showed.** After damage near the end of its write-ahead log it started without its last tasks, and gave their ids out again.

**Cause.** Pebble takes such damage for a write that was never synced, and there was no other member to ask.

**Fix.** While it is the only voter, a member syncs each write's last index to a second file before it acknowledges. It refuses to start with a log that ends earlier. A backup from its folder still works, and restoring that skips the lost ids. A whole folder that is put back is noticed by the servers and tokens that have seen more.

**Test.** `TestOnlyMemberNoticesThatItsNewestWritesAreGone`, `TestAMarkShowsThatADiskWasPutBack`.

**Cost.** A second sync for each batch of writes, in a group of one only. Not measured.
