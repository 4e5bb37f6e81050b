# A surplus copy could stay for good

**Found by** `TestDroppingAmongFaultsEndsWithJustTheWantedCopies`, which failed once on two cores.

**How it showed.** An object still had three copies when the test gave up. A store had logged that a repair's copy showed no sign of life.

**Cause.** By reading, there were two ways. A copy that landed after its sender had given up was counted by nobody, if the receiver had not yet seen the sender go. And a store that saw another's surplus told it once, whether or not it was heard. Which of them struck is unknown: eight copies of the test, four to a core, did not fail again in 400 s.

**Fix.** A repair in which a copy got no answer counts the object again later. Word of a surplus is kept until it has been heard.

**Test.** `TestACopyThatGotNoAnswerIsCountedLater` and `TestAStoreIsToldOfItsSurplusUntilItHasHeard`. The test that found it is unchanged.

**Cost.** One more count for such an object. The bug cost only room.
