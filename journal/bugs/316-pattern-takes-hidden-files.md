# 316: patterns took hidden files

**Found by** an independent model tester of the archives.

**How it showed.** `run/**/*.root` took `.snapshot/` copies and `._` files.

**Cause.** The matcher has no rule for dots.

**Fix.** In `dataset add`, braces are expanded first and no wildcard stands for a leading dot.

**Test.** `glob.TestNoWildcardStandsForALeadingDot`, `datasets.TestADatasetIsWholeOrRefused`.

**Cost.** A pattern that should take hidden names must spell the dot.
