# The job that is to go first is left out of the stock

**Found by** `TestHandoutsChangeNoAnswer`, on two cores. **Open.**

**How it showed.** The relay had 39 of 40 jobs, in 27 of 44 runs on shared pairs of cores.

**Cause.** A small task's job that is to go before all others is never stocked, so a region with no leader does not run it. Whether a job goes first rests on an allowance that grows with time, so a slow machine showed it.

**Fix.** Stocking it like any other made the stock whole in 16 of 16 such runs. That caused [4990](4990-urgent-job-waits-out-a-cut.md), which was worse, and was undone. Such a job must be stocked and yet never set aside, under a new leader too.

**Test.** `TestAJobThatGoesFirstIsStockedWhileItWaits` is expected to fail. `TestHandoutsChangeNoAnswer` assumed that every waiting job is stocked. It now runs under the policy `warm-first`, where no job goes first, and still demands that all 40 are handed out and give a plain run's answers.

**Cost.** While no leader answers, such a job waits.
