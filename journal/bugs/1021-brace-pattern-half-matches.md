# 1021: a pattern with braces gave half a dataset

**Found by** an independent model tester of the clients.

**How it showed.** `'{2025,2O26}/*.root'` added 2025 alone, in silence.

**Cause.** One match of the whole pattern was enough.

**Fix.** Braces are expanded first, to at most 1,024 patterns, and each must match.

**Test.** `datasets.TestADatasetIsWholeOrRefused`.

**Cost.** `*.{root,pool}` is refused where no file ends in `.pool`.
