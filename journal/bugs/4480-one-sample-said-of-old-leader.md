# 4480: a new client said that a leader of 0.7 had joined two samples

**Found by** an independent model tester of the fixes to access and datasets.

**How it showed.** The merge then gave two results.

**Cause.** No list of samples meant one sample.

**Fix.** A leader names even a single sample, and the client speaks only of what it is told.

**Test.** `TestAnExtendedDatasetStaysOneSample`.

**Cost.** None.
