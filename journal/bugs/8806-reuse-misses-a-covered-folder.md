# 8806: `--reuse` misses a site's file whose way has no name in the job's mounts

**Found by** the model that tested [the fix of 8430](8430-8438-reuse-missed-names-in-another-root.md). **Open.**

**How it shows.** A job enters a site's folder, covers or unmounts it, and reads a file by a relative name. After the site has changed the file, the old answer is reused. So it is through `/proc/self/fd` of such a folder, and `/proc/PID/root` of a child with its own mounts.

**Cause.** The tracer takes the text of a link in `/proc` for a name in the thread's present tree (`trace/ways.go`).

**Test.** `known-issues/others/8806-reuse-misses-a-covered-folder.py`.
