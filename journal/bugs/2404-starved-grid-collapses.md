# A grid that is far short of cores commits almost nothing

**Found by** the developers, in a replay. **Open.**

**How it shows.** On two cores, a replay of 200 slots committed 21 to 64 of 1,535 jobs in 120 s. Some 300 attempts were given up though their pilots lived.

**Cause.** Leases run out, and the jobs start again, which adds to the load. That is only part of it: with leases that hardly ever run out, 55 jobs committed where 22 had.

**What was tried.** Longer leases, resting pilots, a back-off for each job, and leases that follow how late requests come. [None showed a gain](../overload.md), and a profile of the servers shows no one waste. Relays now vouch for their pilots, which halved the attempts lost to silence and committed no more. Lowering jobs' sessions committed no more either.

**Test.** `TestAPilotThatKeepsProvingAliveGetsALongerLease`, expected to fail. It shows only the lack of any back-off, since no test may measure speed.
