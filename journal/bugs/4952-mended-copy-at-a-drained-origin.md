# Mending a drained origin's copy did not end its dispute

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** `get` went on refusing sound results until the origin was resumed.

**Cause.** The fix of [4849](4849-drain-settles-a-dispute.md) kept the dispute, and nothing asked a draining origin again.

**Fix.** One whose copy differs is still asked.

**Test.** `TestADrainingOriginIsAskedAgainOnlyWhileItsCopyDiffers`.

**Cost.** None.
