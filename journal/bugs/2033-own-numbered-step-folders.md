# A merge mistook a program's own `step-2/`

**Found by** an independent model tester of the clients.

**How it showed.** `tess merge --output step-2/hist` was refused, and `--output hist` added up `step-1/hist` and `step-2/hist`.

**Cause.** The fix of 1934 went by the folder's name alone, and dropped the exact match.

**Fix.** Folders count as steps only in a job that keeps its steps. An exact name always matches.

**Test.** `userapi.TestAChainGetsAllItsInputs`.

**Cost.** None.
