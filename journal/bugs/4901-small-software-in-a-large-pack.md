# Small software in a large pack is stocked without its files

**Found by** an independent model tester of the fixes to regions. **Open.**

**How it showed.** Private software of 21 MB reused a pack of 70 MB. A cut-off region could not run its stocked jobs.

**Cause.** The leader stocks a task anywhere if it has at most 64 MiB to unpack. The relay goes by the size of the packs, and takes a task with more to have run in its region.

**Fix.** None. Reading the packs whole could send gigabytes over a link for a few files, and the relay does not read the index that says which parts are needed.

**Test.** `TestSmallSoftwareInALargePackIsAwaited` is expected to fail.

**Cost.** Only time, behind a cut.
