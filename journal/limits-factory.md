# The load at which a factory breaks

The brief's load is a new region of 20,000 pilots, taken here as one site with one factory. The aim is four times that.

`go test ./internal/site/factory -run xxx -bench Ramp -benchtime 1x -pilots 80000 -shapes 1000` runs the factory's own cycle against a real matchmaker, with a queue of four jobs for each pilot.
The back end is a mock in memory that takes one call for each pilot, and its pilots join only in the answers that the factory sees. Calls have a timeout of 5 s, and no cycle waits for the next.
The factory needs one core. The machine was shared and very busy, and each figure is one run.

| Load | Before | After |
|---|---|---|
| 20,000 wanted, of 200 shapes | All in 2 cycles, 0.8 s of CPU | The same |
| 80,000 wanted, of 1,000 shapes | All in 5 cycles, 8 s of CPU | All in 5 cycles, 5 s of CPU |
| 20,000, and the limit is set to 0 | One cycle of 72 s | 1.3 s |
| 80,000, likewise | Ended unfinished at the run's limit of 4 minutes; by its square, 15 | 2.2 s |
| 20,000 wanted, and 1% of calls fail | 809 in 20 cycles | All in 13 cycles, most of which wait for the places that are in doubt |
| 4,000 to stop, of which 1% hang | 3,405 left after 6 cycles | Only the 35 that hang, after 5 |
| 20,000 wanted, and a call takes 200 ms | Not run | 40 a second |

**What gave way first** was not the number of pilots but a rare fault among many calls, at a twentieth of the brief's load and less. It did not recover while the fault lasted. Next came the lowering of a limit, at the brief's load, which did end by itself.
[All three are fixed](bugs/8721-8722-8723-a-factory-of-many-pilots.md). At four times the brief's load nothing else gave way, and the matchmaker's slowest answer took 0.3 s.

**What is left** is a slowing. A factory makes eight calls at once, so as not to flood a batch system. With one call of 200 ms for each pilot, 20,000 take eight minutes to start, and as long to stop. Back ends that start batches need far fewer calls, but all stop one pilot or allocation in a call.
Each stop that hangs takes one of the eight for a timeout, so with 1% hanging a cycle stops about 800.

**Not tried:** the real back ends' own listings at this size, the matchmaker's answer with 80,000 real pilots in it, and a factory that is killed at the peak.
