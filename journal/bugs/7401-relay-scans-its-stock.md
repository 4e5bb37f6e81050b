# 7401: in a cut, each request searched the whole stock

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A region of 20,000 pilots, each with a spare core that nothing fitted, was cut off with 2,000 tasks in stock. Both relays went to a whole core, and a minute after 3,963 slots came free, 2 had a job.

**Cause.** Any pilot with a free core made the relay try eight jobs of every task, under its one lock, at each request and again every 5 s.

**Fix.** A search that finds nothing leaves a proof: for each amount, a bound below which nothing in stock fits. It answers every pilot of that kind of machine whose room is below all the bounds, until a job joins the counter or a task's rest ends. The proof is in terms of the jobs' needs, so pilots that each have another free disk share it. Remembering each shape of free room would not have done that.
A search itself now passes over a task by one comparison. It also looks at all of a task's jobs, where it stopped at eight. The relay takes its lock for one waiting pilot at a time.

**Result.** In the same cut every freed slot had a job within 30 s, no call failed, and the relays used 0.2 to 0.3 of a core. A request that nothing fits takes 3 µs with 28,000 jobs in stock (`BenchmarkAPilotThatNothingFits`).

**What is left.** A handout still walks the list of tasks once, and each job that comes back costs one new search for each proof.

**Tests.** `TestPilotsThatNothingFitsCostFewSearches`, and the seeded `TestNoMissKeepsAJobFromAPilotThatItFits`.
