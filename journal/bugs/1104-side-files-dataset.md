# 1104: listed jobs took the dataset of a side file

**Found by** an independent model tester of the fixes.

**How it showed.** Jobs over files of the archive and one upload had the upload's `{dataset}`, and a merge was split by it.

**Cause.** The fix of 405 counted only inputs that were found in a dataset.

**Fix.** In a task that names no dataset, jobs have one only if every input of the task was taken from one.

**Test.** `userapi.TestListedJobsOverTheArchive`.

**Cost.** Such a task's jobs get no labels from their inputs either, as in 0.5.0.

**Second fix, undone.** If all inputs are uploads, a job with a side file has both names, and is merged apart from one without it. Giving such jobs no dataset added simulation to data: see [1461](1461-side-file-mixed-datasets.md).

**Still open.** Since 1461, jobs over one dataset of the archive are split again if some read different files of one upload, which 0.5.0 merged whole. `split/origins.go` guesses what a side file is: see [1586](1586-side-files-are-guessed.md). Nothing more was tried. `known-issues/1104-side-files-split-archive-jobs.py` is expected to fail.
