# 5092: a sound machine is taken for a slow one, and its slots wait

**Found by** `simgrid.TestSeeds`, in about one seed of 120. **Fixed.** It cost only time.

**How it shows.** Two minutes after the last fault, 48 jobs of 25 s on 16 equal slots take over 94 s. One pilot gets its first jobs 9 to 19 s late, and the next 4 s after each slot has come free.
Seed 4081 failed in 6 runs of 10, and seed 3, which CI runs, once in about 50.

**Cause.** The planner has learned a speed of 0.77 to 0.81 for that machine, though all are equal. `TooSlow` then keeps from it the jobs that would end the night, which on an idle grid is every job.
With that rule switched off, seed 4081 passed 10 runs of 10, and three of them showed the wrong speed. The other seeds' failures look alike, but were not tried that way.

I first looked for a lost wake-up in the relays' new lines, since the delay was close to one held request. The times of the bindings refuted that: they fell on the leader's own ticks.

**Which run taught it.** We first blamed a wait for a save that counted as computing. A log of every lesson showed no wait at all. A task's two jobs took equally long, and one had 17 times the bytes of the other.
The forecast went by bytes, expected 302 s of a piece, and saw 33. With no spread yet measured, that one sample had the greatest weight, so its machine seemed very fast and raised the average. Every other machine then looked slow.

**Fix.** [Speeds are now learned from likelihoods](../long-jobs-first.md), in which no run can count for more than twenty to one, and a job that is cut short says nothing. The test is unchanged. Seed 4081 passed 8 runs of 8, where it had failed 2 of 6 that day.

**What remains.** Time for which a program is held for a late save still counts as computing. It takes several such runs, and no ordinary one between, to make a machine look slow.
