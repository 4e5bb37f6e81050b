# A destination moved to a stale copy, and `wait` called it delivered

**Found by** an independent model tester of the late fixes.

**How it showed.** A destination was copied while a task ran. Once the task had ended, `apply` took the copy's `url`. `wait` said that 3 jobs were delivered, and the folder had one.
With the old `url` out of reach, a stale copy also passed under an open delivery, whose manifest then listed jobs that were not there, and so did a copy that lacked whole folders of sole copies.

**Cause.** The fix of [4415](4415-destination-moves-under-a-delivery.md) compared only sole copies, only a sample, and only while the old `url` answered. The log did not say at which `url` a job had been delivered.

**Fix.** `apply` looks at every delivered folder. Without the old `url`, a completed folder that has a job's files must have the task's last manifest, and no folder of sole copies may be missing.
Each advance of a delivery logs its `url`. At another one, the delivery forgets what it has done and begins again.

**Test.** `TestADestinationDoesNotMoveToAStaleCopy`, `TestOnlyCopiesAreNotTakenForDeletedWhileTheOldURLIsAway`, `TestAnOpenDeliveryBeginsAgainAtANewURL`.

**Cost.** A change of `url` takes three requests for each delivered folder, and has open deliveries read back what they had written. Neither is measured.
After a plain `mv`, tasks whose owners deleted their sole copies must be removed first. The log has a new field in format 5, and only an upgraded store can judge a copy.
