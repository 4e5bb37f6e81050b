# 2105: a short notice loses the last save of a job with large software

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** With 2.7 GB of software and one core for the pilot, four jobs saved within 0.1 s of a `SIGINT`, and all four started afresh.

**Cause.** Since the fix of [207](207-damaged-software-commits.md), a save leaves the machine only once the software has been read again. That outlasts a notice of 2 s.

**Why it stayed open.** The read cannot start sooner, since it must follow the program's last one, and no other machine can make it. A save that is sent without it may hold work from damaged bytes, and nothing could tell later.

**Fix.** The pilot [checks only what the run has used](../checking-what-was-used.md), and reads none of that while its pages have stayed in memory. That is about 50 ms for ROOT.
A job with an image, or one that is untraced or was resumed from an image of its processes, still has all its software checked.

**Test.** `job.TestASaveOnNoticeIsKeptThoughItsSoftwareIsSlowToRead`.
