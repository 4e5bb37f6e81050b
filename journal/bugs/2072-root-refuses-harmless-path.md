# 2072: with ROOT, printing a sent file's path fails the job

**Found by** an independent model tester of `tess.map`.

**How it showed.** `Path(SF).name`, `f"{SF}"` and `json.dumps` of settings with the working folder failed the job by name. They worked in 0.5.0.

**Cause.** Since 1812 such a path is no text in the job.

**Still open.** Each of these needs a real text or makes one, and `f"{SF}"` is also how a path for ROOT is built, which would then be an empty chain in silence. Giving the job's path in its place changes keys and results (1602). The refusal is the lesser harm. `os.path.basename(SF)` works.

**Test.** `test_such_a_path_may_be_printed` is expected to fail.

**Cost.** None.
