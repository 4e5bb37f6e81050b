# A store that had restarted refused the successor of a large save

**Found by** an independent model tester of the fixes, by reading, for a disk that grows. A model developer found the restart while writing the test.

**How it showed.** A store that kept a save of 40% of its disk restarted, and then called the job's next save too large for any.

**Cause.** The limit of 45% was taken of the room at the store's start, which on a measured disk is less by the saves themselves.

**Fix.** The saves that are found count as room, and the limit rises with the most spare room that has been seen.

**Test.** `checkpoint.TestALargeSaveIsReplacedAfterItsStoreHasRestartedOrGrown`.

**Cost.** Under a `--size`, which saves do not count against, a restarted store may keep somewhat over 45% of it.
