# The job that was to go first was left out of the stock

**Found by** `TestHandoutsChangeNoAnswer`, on two cores.

**How it showed.** The relay had 39 of 40 jobs, in 27 of 44 runs on shared pairs of cores.

**Cause.** A small task's job that was to go before all others was never stocked, however long it waited. So a region with no leader ran every job but the most urgent. Whether a job goes first rests on an allowance that grows with time, so a slow machine showed it.

**Fix.** It is stocked like any other, once it has waited a quarter of a lease.

**Test.** `TestAJobThatGoesFirstIsStockedWhileItWaits`. The test that found it is unchanged, and its stock was then whole in 16 of 16 such runs.

**Cost.** If its region is then cut off, it waits five minutes before it runs elsewhere, as the jobs of other small tasks do.
