# 5123: a surplus copy stayed for good

**Found by** `store.TestDroppingAmongFaultsEndsWithJustTheWantedCopies`, under load. With twelve runs at once it failed 8 times in 144, each time with three copies where two were wanted. None was ever lost, or short.

**Cause.** A store that is back within its grace causes no survey. But the backlog is worked on during a grace too. An object that was counted then got a copy in place of the absent store's, and left the backlog. Nothing counted it again.

**Fix.** An object that is counted during a grace stays in the backlog until it has been counted outside one.

**Test.** `store.TestACopyMadeWhileAStoreRestartsIsCountedAgainOnceItIsBack`. The first test is unchanged.
