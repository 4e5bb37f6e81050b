# 8806: `--reuse` misses a site's file whose way has no name in the job's mounts

**Found by** the model that tested [the fix of 8430](8430-8438-reuse-missed-names-in-another-root.md). **Open.**

**How it shows.** A job enters a site's folder, covers or unmounts it, and reads a file by a relative name. After the site has changed the file, the old answer is reused. So it is through `/proc/self/fd` of such a folder, and `/proc/PID/root` of a child with its own mounts.

**Cause.** The tracer takes the text of a link in `/proc` for a name in the thread's present tree (`trace/ways.go`).

**What was tried.** A lookup counted as unknown if the link in `/proc` that it starts from or passes led into another mount, by `statx`'s mount id, than the link's text does in the thread's tree.
That ended the reuse of the covered folder, the unmounted one and the descriptor. But no job under real Apptainer could be reused any more, and one sound case of `TestWhatWasReadThroughAProgramsOwnMountIsNoted` failed too, so it was not kept.
Which of their lookups set it off was not looked into. A fix probably has to walk such a name in the tree that the link leads into.

**Test.** `known-issues/others/8806-reuse-misses-a-covered-folder.py`.
