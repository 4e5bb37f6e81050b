# 1586: a merge guesses which inputs are side files

**Found by** an independent model tester of the fixes.

**How it showed.** Data of the archive and a one-file upload of simulation, each beside a calibration file of the archive, were added up in silence, as in 0.5.0.
The other way round, one dataset's jobs were merged in parts: see [1104](1104-side-files-dataset.md).

**Cause.** The fix of [1461](1461-side-file-mixed-datasets.md) guessed what a side file is (`split/origins.go`), and no guess tells these two cases apart.

**Fix.** A job's name lists every place that it reads from, the archive too, unless all jobs read the same uploads. A merge is refused if two results would differ only in that one reads from more places.
The two cases have the same shape, so only the user can tell them apart, with `dataset` or labels.

**Test.** `userapi.TestAMergeDoesNotGuessWhatIsASideFile`.

**Cost.** Such a merge, which 0.5.0 added up whole, is refused. A merge of an unfinished task reads that task's jobs once more.
