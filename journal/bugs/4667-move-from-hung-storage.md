# A destination could not be moved away from storage that hangs

**Found by** an independent model tester of the operator's tools.

**How it showed.** Every `apply` with the new `url` ended after 30 s with "the grid is unreachable".

**Cause.** The fix of [4415](4415-destination-moves-under-a-delivery.md) asked each store about the old `url`, with no deadline.

**Fix.** The old `url` counts as out of reach after 8 s. The whole check stops after 24 s, says how far it has come, and goes on from there if `apply` is repeated within ten minutes.

**Test.** `TestADestinationMovesAwayFromStorageThatHangs`.

**Cost.** A destination with many folders may take several runs of `apply`.
