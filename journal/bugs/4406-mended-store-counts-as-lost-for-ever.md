# A store whose log was once damaged counted as lost for ever

**Found by** an independent model tester of the fixes to restores.

**How it showed.** Of four stores, a keeper had a bit flipped, and the fourth took its place. A later `restore --without` another skipped numbers needlessly.

**Cause.** Since the fix of [4140](4140-restore-overlooks-damaged-entries.md) a store is damaged until it has its entries again, and only keepers were sent any.

**Fix.** The leader brings any damaged store up to date once.

**Test.** `TestADamagedCopyIsMendedThoughThreeOthersKeepTheLog`.

**Cost.** One transfer to that store.
