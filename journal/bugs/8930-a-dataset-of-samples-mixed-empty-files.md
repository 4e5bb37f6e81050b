# 8930: a dataset of several samples had `NAME.empty` beside real files

**Found by** the model that tested [the fix of 8801](8800-8802-takers-of-files-with-no-columns.md). **Fixed.**

**How it showed.** A skim kept nothing of its first sample, and became a dataset. `hadd` over that dataset, given by `--with`, kept 0 of 1,500 events, and its task was done. `pandas.read_parquet("tess://NAME")` read no columns.

**Cause.** A dataset kept the stand-ins of a sample that had no other file, as a chain does. But `--with` and `tess://` take all of a dataset's samples at once.

**Fix.** A dataset has stand-ins only if it has no other file at all. To filter them in `--with` would have left `tess://` wrong.

**Test.** `test_a_dataset_of_several_samples_has_no_file_with_no_columns_beside_another`.

**Cost.** A task over such a dataset has no job for that sample, as after a merge. A map gave no result for it before either.
