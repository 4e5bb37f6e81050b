# One output that did not fit stopped every user

**Found by** an independent model tester of the stores.

**How it showed.** With the stores 91% full, one job's output was larger than the room left. No job of any user started, though each store had 4 MB free.

**Cause.** A store over 90% called itself full for as long as any upload was being refused, and the leader starts nothing on full stores.

**Fix.** A refusal makes a store full only if it has under 64 KiB left. The ration already holds the users who store most. The size of a nearly full store still counts as unknown, so the large job waits, and does not fail as too large. Twelve such jobs on four slots did not stop the small user either.

**Test.** `TestAnOutputThatDoesNotFitLeavesAStoreOpenToSmallOnes`.

**Cost.** More jobs whose outputs will not fit may run, and then wait for room. That is not measured.
