# 2072: with ROOT, printing a sent file's path fails the job

**Found by** an independent model tester of `tess.map`.

**How it showed.** `Path(SF).name`, `f"{SF}"` and `json.dumps` of settings with the working folder failed the job by name. They worked in 0.5.0.

**Cause.** Since 1812 such a path is no text in the job.

**Open in 0.6.0.** Each of these needs a real text or makes one, and `f"{SF}"` is also how a path for ROOT is built, which would then be an empty chain in silence. Giving the job's path in its place changes keys and results (1602). The refusal is the lesser harm. `os.path.basename(SF)` works.

**Test.**

**Cost.** None.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
