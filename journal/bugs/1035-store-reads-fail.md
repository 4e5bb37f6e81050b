# The check passed over a store whose reads hung or failed

**Found by** independent model testers of the core and of the operator's tools.

**How it showed.** One store's reads hung, or failed while its writes worked. The check passed, and after the next store's turn 7 of 30 outputs could not be fetched.

**Cause.** Nothing watched a read that never returned. A copy that failed was sent back to the same disk, and counted again unread.

**Fix.** A read that waits as long as a hung write makes the store stand aside, and so does a probe, written among the packs, that cannot be read back. Every copy that repair sends is read back before it earns a receipt; if that fails, the sender tries another store.

**Test.** `TestARepairedCopyCountsOnlyOnceItHasBeenReadBack`, `TestAStoreWhoseDiskFailsOrHangsIsLeftOutUntilItIsWell`.

**Cost.** Repair and drains read each new copy once. Not measured.
