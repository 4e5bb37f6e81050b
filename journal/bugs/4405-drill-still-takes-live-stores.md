# An unheard drill still took stores of 0.7.0

**Found by** an independent model tester of the fixes to restores.

**How it showed.** As [4145](4145-unheard-drill-takes-live-stores.md), halfway through an upgrade. It also took new stores if the live matchmakers were killed within a second of the restore.

**Cause.** A store that kept no time consented, and a new store's time lagged the leader by up to 2 s.

**Fix.** A store of 0.7 that has a log objects to a restore that did not hear it. A new store counts each message at once, except the first ones after a silence.

A drill could still claim a store that had lost its disk, which stopped a live grid of two stores. A restored group now claims none until as many agree as it needs to serve.

**Test.** `TestARestoreThatForgetsGivesWayToAGroupThatHasWorkedSince` and `TestADrillClaimsNoEmptyStoreWhileTheOtherObjects`.

**Cost.** With stores of 0.7, `--backup-only` must be able to reach them.
