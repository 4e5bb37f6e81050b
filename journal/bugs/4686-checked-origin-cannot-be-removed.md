# A drained origin could not be removed after its check had passed

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** With many files, `node remove` exited 1 with "still looking" if the check had passed over a lease before.

**Cause.** The fix of [4671](4671-origin-with-sole-copies-removed.md) began a new search, and took one that had not ended for a refusal.

**Fix.** While a search runs, the last one about the same origins decides. If there is none, the command waits and asks again.

**Test.** `TestARemovalTakesTheWordOfTheLastSearchWhileTheNextRuns`.

**Cost.** On a large grid, a file that was added since the last check does not hold up the removal.
