# 4168: a chain over two tasks that read one file is no bug

**Found by** an independent model tester of the fixes to access and deliveries.

**How it showed.** Two skims, of `early` and `late`, both read one file. A task over both was accepted, and the tester's script found that file's event twice in the merge's results.

**Cause.** The script added up two results. The chain keeps `early` and `late` apart, as a task over both datasets does, and each result has each event of its sample once. Two sources of one name get a label that keeps them apart.

**Fix.** None. A refusal would stop sound work, such as a fit over a nominal and a varied skim of the same files.

**Test.** `TestNoMergeAddsUpTwoInputTasksThatReadOneFile`, which passes with no change to the product.

**Cost.** None.
