# 2105: a short notice loses the last save of a job with large software

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** With 2.7 GB of software and one core for the pilot, four jobs saved within 0.1 s of a `SIGINT`, and all four started afresh.

**Cause.** Since the fix of [207](207-damaged-software-commits.md), a save leaves the machine only once the software has been read again. That outlasts a notice of 2 s.

**Still open.** The read cannot start sooner, since it must follow the program's last one, and no other machine can make it. A save that is sent without it may hold work from damaged bytes, and nothing could tell later. So the job goes on from its save before. Reading only the files that a run has used would shorten the wait, but the pilot has no sure record of them.

**Test.** `job.TestASaveOnNoticeIsKeptThoughItsSoftwareIsSlowToRead`, an expected failure.
