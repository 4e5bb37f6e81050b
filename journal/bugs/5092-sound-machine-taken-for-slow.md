# 5092: a sound machine is taken for a slow one, and its slots wait

**Found by** `simgrid.TestSeeds`, in about one seed of 120. **Open.** It costs only time.

**How it shows.** Two minutes after the last fault, 48 jobs of 25 s on 16 equal slots take over 94 s. One pilot gets its first jobs 9 to 19 s late, and the next 4 s after each slot has come free.
Seed 4081 failed in 6 runs of 10, and seed 3, which CI runs, once in about 50.

**Cause.** The planner has learned a speed of 0.77 to 0.81 for that machine, though all are equal. `TooSlow` then keeps from it the jobs that would end the night, which on an idle grid is every job.
With that rule switched off, seed 4081 passed 10 runs of 10, and three of them showed the wrong speed. The other seeds' failures look alike, but were not tried that way.

I first looked for a lost wake-up in the relays' new lines, since the delay was close to one held request. The times of the bindings refuted that: they fell on the leader's own ticks.

**What is not known** is which run taught the wrong speed. A run's time is its wall time less its stalls for input, so a wait for a save during a fault would count against the machine.

**Why it is open.** The learning of speeds has to change together with the [forecast of lengths](../real-spreads.md), and be measured on every scenario. The test's limit and seeds are unchanged, so it can fail in CI.
