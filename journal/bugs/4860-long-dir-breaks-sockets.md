# A long `--dir` breaks local sockets in jobs that are not isolated

**Found by** an independent model tester of the pilots' fixes.

**How it shows.** On a pilot without namespaces, `multiprocessing.Manager()` worked with a `--dir` of 32 characters, and failed with `EOFError` with one of 48.

**Cause.** Such a job's `TMPDIR` is `--dir` and about 41 more characters. Python adds 32, and a socket's path may have 107.

**Fix.** None was built. A short link in `/tmp` could be cleaned away under a long job, and would give each temporary file two names in the record of what a job has looked up. The job fails and commits nothing, and `--env TMPDIR=/tmp` lets it pass.

**Test.** `TestALocalSocketOfAJobThatIsNotIsolatedUnderALongDir`, expected to fail.

**Cost.** None.
