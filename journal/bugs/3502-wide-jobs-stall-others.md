# One task of wide jobs stalled every user's jobs

**Found by** an independent model tester of the matchmakers.

**How it showed.** Beside 20 jobs of 10,000 inputs and 16 friends, another user's `true` took 30 s or more, though slots were free.

**Cause.** There were three. Each file that arrived had all its readers' inputs gone through again, in the dispatcher's loop. Each file that was ordered did the same for one job. And with those two mended the wait was still 35 to 70 s: a pilot of three cores, running one job of two, was reserved for the task's next job, so its third core took nothing until the first ended.

**Fix.** A job of over 128 inputs is queued, once, to be placed again, and a turn goes through at most 200,000 such inputs. If it loses a file it leaves the board at once. The search for the next file to order goes on from the last. A pilot is not reserved for a job if it runs only jobs of the same task, any of which would leave room.

**Test.** `TestWideJobsArePlacedAFewAtATimeHoweverManyFilesArrive`, `TestACoreThatATasksJobsCannotUseIsNotKeptFromOthers`. On the tester's two workloads the longest wait fell to 0.8 s and 0.2 s.

**Cost.** Four rows of the table of simulated nights moved, both ways: finish by up to 3% for the better, one refetch from 1.02 to 1.06, and one time for small tasks from 9 to 12 s.
