# With `--reuse`, a program inside software took every job for job 0

**Found by** an independent model tester of reuse.

**How it showed.** A program in software or an image read `TESS_JOB` with `atoi`, and got 0 in every job.

**Cause.** The number is withheld unless something names it, and only the command and the sent files were searched.

**Fix.** `tess software add` searches too. A job is told its number, and reuses only jobs of that number, unless its software is known not to name it. An image is compressed, so its jobs are always told.

The pilot searches those of the site's files that a run has opened, but for files over 64 MiB that are not programs. If one names the number, the step runs again with it, and the job is never reused. An untraced job beside a `--mount` is always told.

**Still open.** A name that a program builds as it runs is not found. No system call shows that a variable is read. To tell every job its number would make a later task reuse another number's result in silence, where most languages now fail on the withheld text. To reuse only jobs of the same number would break the promise that files may fall into other jobs.

**Test.** `TestSoftwareThatReadsItsJobsNumberIsToldIt` and `TestASitesProgramIsToldItsJobsNumberWithReuse`, whose last part is expected to fail.

**Cost.** A pilot reads each such file of the site's once. Adding software reads it once more. Tasks with an image, or with software that an earlier release added, reuse less when their files fall into other jobs.

**Narrowed.** The withheld text now begins with the number, as in `3:withheld:--reuse`. So `atoi` gets it, and stricter readers fail as before. What is left is that a later task may reuse such a step in a job of another number, and that a program which stays up gets no number.
The end-to-end test of withheld variables now demands the number of the job that ran each step.

**Ended in 0.9** by deleting the search: see [the job's number](../job-number.md). The tests above are replaced there.
