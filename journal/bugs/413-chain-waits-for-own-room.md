# A chain waited for room that its followers held

**Found by** an independent model tester of request histories.

**How it showed.** Near `max_queued_per_user`, a task over the outputs of another never started, on an idle grid.

**Cause.** The jobs of the tasks that waited for it counted against its start.

**Fix.** The leader raises the limits that travel in `Start` by the jobs that await other tasks.

**Test.** `TestAChainStartsThoughItsFollowersFillTheQueue`.

**Cost.** Unfinished jobs can reach twice the limit. New submissions are still refused at it.
