# 2102: after an outage of the stores, jobs shunned the idle pilots that they were on

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** The stores were away for 35 leases. Jobs that had waited for a sent script then waited for a busy host, beside four idle slots.

**Cause.** The fix of [1903](1903-region-cut-from-stores-keeps-jobs.md) counted a host where software did not come as one where the job had failed. Such a job waits up to 240 leases for another.

**Fix.** The scheduler is told which places a job only could not reach its data from. It forgets those once the job has waited ten leases for each.

**Test.** `schedule.TestAJobGoesBackSoonToWhereItOnlyMissedItsData`, `dispatch.TestAPlaceWhereAJobMissedItsDataIsNoFailureUntilItsProgressIsAtStake`.

**Cost.** While a cut lasts and all other hosts are busy, a job tries the cut-off one again, each time after a longer wait.
