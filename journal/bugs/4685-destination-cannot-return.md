# A destination could not be added again if a user had deleted a manifest

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** It was taken out of the layout, and `apply` refused to put it back with the same `url`.

**Cause.** The fix of [4510](4510-stale-copy-of-a-destination.md) took every added destination for a move.

**Fix.** A delivery is not checked then, unless the log says that it went to another `url`. After a plain `mv` such a folder is still refused, since it is just what a stale copy looks like. The message gives the way on.

**Test.** `TestADestinationReturnsToItsURLWhateverUsersHaveDeleted`.

**Cost.** None.
