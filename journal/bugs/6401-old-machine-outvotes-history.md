# A machine's snapshot outvoted the grid's history (6401, 8003)

**Found by** independent model testers, from reading the rule and then on real processes.

**How it showed.** A task committed while machine 2 was down. Machine 0 went down, machine 1 started from a snapshot, and machine 2 returned. The task was gone, and its number went to another user.
Machine 0's matchmaker then discarded its state, and a restore preferred the false history. In 8003 a sole matchmaker on an old folder took an empty store's word, with the same result.

**Cause.** Testimony let one site be silent, and believed every other store that had a copy. A leader in doubt believed even one that had none.

**Fix.** A silent site is done without only if every other store has run since a leader vouched for it. A member that yields keeps its database, and a restore refuses forked logs. [The decision](../history-on-proof.md) has the options.

**Tests.** `TestAnOldMachineAndOneThatIsBehindWaitForTheThird`, `TestALeaderInDoubtNeedsTheSameProofOrAnOperatorsWord`, and the model.

**Cost.** A full stop without a site needs an operator's word. No rule could avoid that.
