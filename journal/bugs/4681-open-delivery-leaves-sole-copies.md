# An unfinished delivery moved to a copy that lacked sole copies

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** With the old `url` out of reach, `apply` took a copy from before the last job was dropped. `get` then called that job lost.

**Cause.** The fix of [4510](4510-stale-copy-of-a-destination.md) asked only for the mark of a folder that has no manifest yet.

**Fix.** The folder must have the list of files of as many jobs as have had their copies dropped.

**Test.** `TestAnOpenDeliveryDoesNotMoveAwayFromItsOnlyCopies`.

**Cost.** One listing. An XRootD cluster cannot be listed whole, and is not checked.
