# After most clocks had been ahead, dates stood still

**Found by** an independent model tester of the core.

**How it showed.** The matchmakers' clocks were 20 days ahead for seconds. Until that date every job had one instant as its times, and `tess usage` showed nothing.

**Cause.** Applied time never went back, and an account's day only rose.

**Fix.** When most voters' clocks agree that applied time is over a minute ahead, the leader logs a batch that takes it back. An account follows the day either way, and a day that comes twice is added up.
Older logs never go back, so they apply as before. Nothing is redated, since the agreeing clocks may be the wrong ones.

**Test.** `sim.TestTimeGoesBackOnlyWhenMostClocksAgree`, `queue.TestUsageIsFiledUnderItsDayThoughTimeWasTakenBack`.

**Cost.** A gated field in a batch, which travels with a command at which release 0.5 stops. Dates now also follow most clocks when those jump back.
