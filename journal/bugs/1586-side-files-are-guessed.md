# 1586: a merge guesses which inputs are side files

**Found by** an independent model tester of the fixes.

**How it showed.** Data of the archive and a one-file upload of simulation, each beside a calibration file of the archive, were added up in silence, as in 0.5.0.
The other way round, one dataset's jobs are merged in parts: see [1104](1104-side-files-dataset.md).

**Cause.** The fix of [1461](1461-side-file-mixed-datasets.md) guesses what a side file is (`split/origins.go`), and no guess tells these two cases apart.

**Still open.** No further fix was tried, for lack of time. To try: refuse such a merge unless the task names its datasets.

**Test.** `known-issues/1586-simulation-added-to-data.py`, which is expected to fail.
