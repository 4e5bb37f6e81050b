# 3510: retries of single jobs filled the matchmakers' memory

**Found by** an independent model tester of the matchmakers.

**How it showed.** 24 retries of single jobs with high numbers, in a task of 10 million, took each matchmaker from 55 to 500 MiB.

**Cause.** A retry keeps its jobs' numbers, and held a byte for every number below its highest.

**Fix.** A retry keeps and stores only the pages of 256 numbers in which it has a job. It is marked `sparse`, which waits for the gate `Mended`.
The first try dropped the other pages from memory alone. The case still took 280 MiB, since each restart read them all from the database.

**Test.** `TestARetryTakesMemoryForItsOwnJobs`, and `TestRandomHistories`.

**Cost.** A search among runs for each look at a job's state; an ordinary task has one run. It is part of queue format 5.
