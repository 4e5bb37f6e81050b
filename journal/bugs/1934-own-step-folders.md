# 1934: a merge added up a program's own `step-gen/o` and `step-reco/o`

**Found by** an independent model tester of the clients.

**How it showed.** `tess merge --output o` took both for parts.

**Cause.** Any folder `step-*` counted as a kept step.

**Fix.** Only `step-` and a number does, by the rule that chains use.

**Test.** `userapi.TestAChainGetsAllItsInputs`.

**Cost.** None.
