# Four whole members of five elected nobody, and a declaration of loss lapsed

**Found by** an independent model tester of the control plane's history.

**How it showed.** After a full stop, four of five waited for the fifth. `tess admin quorum lost` helped only until the next restart.

**Cause.** Every start waits for all reports, in case its disk is old. The declaration was kept in memory.

**Fix.** The declaration is on disk, and ends when the member is heard. One from an earlier run counts only if all who report hold it, so an old disk cannot revive it.

**Test.** `TestADeclarationOfLossOutlastsRestarts`, `TestAnOldDiskDoesNotReviveADeclarationOfLoss`.

**Cost.** A new field in the ballot and in members' messages, which release 0.5 ignores.

**The first wait stays, since no fix is possible.** Let an entry be acknowledged by A, B and E, with C and D down. All stop, the disks of A and B are put back, which five members promise to survive, and E stays down. A to D now hold, bit for bit, what they would if the entry had never been written and no disk touched. A rule that elects a leader in the second case does so in the first, and loses the entry. A record of a clean stop does not help, since an image holds one too. `TestFourOfFiveCannotKnowWhatTheFifthHolds` plays this both ways.

The stores' copy of the log does not change that. An admin's ban is acknowledged while the stores are down, so let the entry be one: the stores too then hold the same bits in both cases.

**In release 0.9** [a rule](../testimony.md) has replaced what is described here.
