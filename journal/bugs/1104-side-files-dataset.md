# 1104: listed jobs took the dataset of a side file

**Found by** an independent model tester of the fixes.

**How it showed.** Jobs over files of the archive and one upload had the upload's `{dataset}`, and a merge was split by it.

**Cause.** The fix of 405 counted only inputs that were found in a dataset.

**Fix.** In a task that names no dataset, jobs have one only if every input of the task was taken from one.

**Test.** `datasets.TestListedJobsOverTheArchive`.

**Cost.** Such a task's jobs get no labels from their inputs either, as in 0.5.0.

**Second fix, undone.** If all inputs are uploads, a job with a side file has both names, and is merged apart from one without it. Giving such jobs no dataset added simulation to data: see [1461](1461-side-file-mixed-datasets.md).

**The rest.** Since 1461, jobs over one dataset were merged in parts if only some read a side file. Such a merge is now refused with its cure: see [1586](1586-side-files-are-guessed.md).
