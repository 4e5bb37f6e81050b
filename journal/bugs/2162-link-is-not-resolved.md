# 2162: a sent link was no link in the job

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 4,000: the function took the year from the name of the link's target.

**Cause.** Since the fix of 2066, `lstat` of the caller's path looked at the copy, which is a plain file.

**Fix.** Where the job sees the link, `lstat` looks at that. Reads still get the copy.

**Open in 0.6.0.** Where the job does not see the caller's folder, it has only the copy. Nothing was tried.

**Test.** `test_a_sent_link_that_a_job_sees_is_a_link`.

**Cost.** None.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
