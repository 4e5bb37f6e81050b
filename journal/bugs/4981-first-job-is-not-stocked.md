# The job that is to go first is left out of the stock

**Found by** `TestHandoutsChangeNoAnswer`, on two cores.

**How it showed.** The relay had 39 of 40 jobs, in 27 of 44 runs on shared pairs of cores.

**Cause.** A small task's job that is to go before all others is never stocked, so a region with no leader does not run it. Whether a job goes first rests on an allowance that grows with time, so a slow machine showed it.

**Fix.** Stocking it like any other made the stock whole in 16 of 16 such runs. That caused [4990](4990-urgent-job-waits-out-a-cut.md), which was worse, and was undone. It is now stocked, and no job of a small task is ever set aside for a region that is away.

The narrower rule, to spare only jobs that go first, was not built. Going first rests on an allowance and on the grid's capacity, and a new leader knows neither when it reads the queue. A task's size is in the log. Running attempts of small tasks already had this rule.

**Test.** `TestAJobThatGoesFirstIsStockedWhileItWaits` and `TestASmallTaskDoesNotWaitForTheRegionThatHasItInStock`, which also tries a new leader. `TestHandoutsChangeNoAnswer` is back under the default policy.

**Cost.** During a cut, a small task's stocked jobs may run on both sides. One of each commits.
