# One bad machine failed a job in pieces

**Found by** an independent model tester of steps.

**How it showed.** After restarts of the leader, some steps had all three tries on the one bad machine of two.

**Cause.** Steps that were cut from a failed piece took its tries, but not where it had failed. A new leader could also hear the bad machine first, and take it for the only one.

**Fix.** A piece avoids the machines of every failed attempt that had its first step. If one of those began under an earlier leader, the job gives other machines a quarter of a lease to be heard.

**Test.** `TestStepsThatAreCutFromAFailedPieceAvoidItsMachine`, `TestAFailedJobGivesOtherMachinesTimeToBeHeard`.

**Cost.** That wait, after a change of leader, where there is no other machine.
