# A destination moved away from sole copies whose delivery was given up

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `export --cancel` of a task with `--drop-copies`, `apply` took a `url` that lacked its folder, and `get` then failed.

**Cause.** Sole copies were found through the records of deliveries, which a cancellation deletes.

**Fix.** A task counts if any of its jobs has had its copies dropped.

**Test.** `TestOnlyCopiesHoldTheirDestinationAfterTheirDeliveryIsGivenUp`.

**Cost.** A change of `url` reads the jobs of such tasks, up to the first that was dropped.
