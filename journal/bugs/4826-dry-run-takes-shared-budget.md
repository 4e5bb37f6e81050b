# A factory's dry run took a shared budget for ten leases

**Found by** an independent model tester of operations. Release 0.7.0 has it too.

**How it showed.** After `tess factory --dry-run` at one site, the other site of its budget started no pilot for over ten leases.

**Cause.** The dry run made a real offer. The leader granted it all that was free, and keeps a silent factory's grant.

**Fix.** The offer is marked as a dry run. The leader answers it, and then puts back what it had under that name. Withdrawing the offer afterwards would have taken away the grant of a factory that runs under the same name.

**Test.** `dispatch.TestADryRunNeitherTakesNorGivesUpAPartOfABudget`. The tester's script passes.

**Cost.** One field in the offer. It needs both the command and the leader upgraded.
