# A suspended Slurm job counted as more nodes than it had

**Found by** an independent model tester of sites and factories.

**How it showed.** The factory took itself to be over its limit, and cancelled a working job.

**Cause.** Any job that was not running stood for the most nodes that it had asked for.

**Fix.** A job in any state that has an allocation counts as the nodes that Slurm lists.

**Test.** `TestASuspendedJobCountsAsTheNodesThatItHas`.

**Cost.** None in speed or format.
