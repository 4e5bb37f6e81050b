# 1461: a side file made a merge add simulation to data

**Found by** an independent model tester of the fixes.

**How it showed.** Listed jobs over the uploads `data` and `mc` each also read a calibration file. The merge gave one result.

**Cause.** Both fixes of [1104](1104-side-files-dataset.md) took the datasets from all jobs if one job had inputs from two places.

**Fix.** Jobs lose them only if the uploads tell no jobs apart: each job that reads any reads them all, beside files of the archive.

**Test.** `datasets.TestASideFileMergesNoTwoDatasets`. It replaces a test that asserted the mixing.

**Cost.** A job with an uploaded side file is merged apart from one over the same upload without it, unless the task names its datasets.
