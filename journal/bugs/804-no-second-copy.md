# Replacing caches one at a time lost saves and finished pieces

**Found by** an independent model tester of the known limits.
**How it showed.** Two caches got empty disks in turn, with a passing check between. A held job started again, and so did 7 of 7 finished pieces.
**Cause.** Nothing made a lost copy again, and a waiting job makes no new saves.
**Fix.** Servers watch their peers. When one restarts, returns or leaves, each sees to it that another has its saves and parts, and fails the check meanwhile.
**Test.** `TestProgressOutlivesCachesThatAreReplacedOneAtATime`.
**Cost.** A request a second between each two peers, and one or more for each save after a restart. Not measured.
