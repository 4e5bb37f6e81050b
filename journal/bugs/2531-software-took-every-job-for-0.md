# With `--reuse`, a program inside software took every job for job 0

**Found by** an independent model tester of reuse.

**How it showed.** A program in software or an image read `TESS_JOB` with `atoi`, and got 0 in every job.

**Cause.** The number is withheld unless something names it, and only the command and the sent files were searched.

**Fix.** `tess software add` searches too. A job is told its number, and reuses only jobs of that number, unless its software is known not to name it. An image is compressed, so its jobs are always told. A name that a program builds as it runs is still not found, nor is one in a site's own folders.

**Test.** `TestSoftwareThatReadsItsJobsNumberIsToldIt`.

**Cost.** Adding software reads it once more. Tasks with an image, or with software that an earlier release added, reuse less when their files fall into other jobs.
