# A chain with `--with` forgot where its inputs were stored

**Found by** an independent model tester of the core, by reading. A model developer showed it in a test, and not on a running grid.

**How it showed.** Only the first job of such a task took account of the regional stores that held its inputs.

**Cause.** The leader marked a task as chained or not by the last file that it had looked at, which was the archive's.

**Fix.** A task that has one chained input stays marked.

**Test.** `TestAChainThatAlsoReadsTheArchiveKnowsWhereItsInputsAreStored`.

**Cost.** One look at the catalogue for each `--with` file of each such job.
