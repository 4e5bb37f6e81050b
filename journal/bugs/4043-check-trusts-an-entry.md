# The check let an operator retire the only origin that had some files

**Found by** an independent model tester of the operator's tools.

**How it showed.** Files had moved from one archive to another. The check passed while the second drained, and all jobs failed once it was removed.

**Cause.** The check trusted where an entry said that its file was when it was added. It also looked only at datasets, and not at tasks whose dataset had been removed.

**Fix.** While any origin drains, the staying origins are asked for every file. While one is only down, an entry's word counts unless that copy is known to be gone. Unfinished tasks of removed datasets are looked at too.

**Test.** `TestADrainTakesNoEntrysWordForWhereItsFileIs`.

**Cost.** The check during a drain lists every file of every dataset, which is not measured.
