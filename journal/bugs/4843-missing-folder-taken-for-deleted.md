# With the old url away, a folder that had not been copied passed for deleted

**Found by** an independent model tester of the fixes to the stores, by reading.

**How it showed.** `apply` took a copy that lacked whole delivered folders, and `wait` still called them delivered. A user who trusted that could remove the grid's copies.

**Cause.** Only folders of sole copies needed proof of their deletion.

**Fix.** While no folder is seen at the old `url`, every missing folder refuses the move. The message lists the commands that forget those deliveries, up to 200 at a time.

**Test.** `TestAFolderIsNotTakenForDeletedWhileTheOldURLIsAway`.

**Cost.** After a plain `mv`, or once the old door is gone, the operator must forget the deliveries whose folders users have deleted.
