# 2066: a job read the caller's file in place of its copy

**Found by** an independent model tester of `tess.map`.

**How it showed.** 10,000 for 4,000, where jobs saw the user's folder and a scan rewrote `cuts.json`.

**Cause.** The copy was used only if nothing was at the path.

**Fix.** Python reads and lists the copy, but for what the job has written itself.

**Open in 0.6.0.** Compiled code and other programs open the path without Python, as in 1601, and so does the importer, for a module that was not sent by its source.

**Test.** `test_a_sent_file_is_as_it_was_though_the_job_sees_the_callers`.

**Cost.** Python does not see a change that another program in the job makes to such a file.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
