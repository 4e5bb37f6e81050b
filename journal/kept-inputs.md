# Reading once for many jobs

Figures are simulated, and are times over the bound, unless they say otherwise. Trials used seeds 1 to 10 of `real-night` at 1,000 slots, with the leader told the caches' rates.
One night's finish varies by 0.1 there, so the time at which 90% of the work is done is the measure. Its paired standard error is 0.005 to 0.01.

## The problem

Three things might hold the bulk of the night up: the caches' rate, the links' second copies, and the leader's not knowing any rate. Oracles ranked them.

| Oracle | `real-night`: 90% done; 99%; medium tasks over fair share | Third night, six seeds: 90%; finish |
|---|---|---|
| None | 1.175; 1.30; 3.8 | 1.277; 1.54 |
| The leader is told the rates | 1.172; 1.31; 4.0 | It always was. |
| That, and links a fifth faster | 1.176; 1.33; 4.0 | 1.295; 1.47 |
| That, and caches and sites 35% faster | **1.048**; 1.25; 3.2 | **1.184**; 1.41 |
| That, and reading is free | 0.959; 1.19; 2.0 | Not run |

Caches served 1.32 times what jobs read. Tasks go over their datasets 1.8 times on average, popular datasets have many readers at once, and each piece of a job copies a whole file.

## What each part gains

| Each row adds to the last | Served over read | 90% done | Medium tasks |
|---|---|---|---|
| Nothing is shared, as the model had it | 1.32 | 1.172 | 4.0 |
| Pilots keep 18 GB a core, and the leader does not know | 1.22 | 1.129 | 3.8 |
| A slot swaps its job for one of the same task that reads what the pilot has | 1.13 | 1.107 | 3.6 |
| Or for one of the task that brought those files | 1.05 | 1.078 | 3.5 |
| Or of any task | 0.94 | 1.059 | 3.3 |
| Streamed blocks are kept only if other readers wait | 0.95 | 1.066 | 3.3 |
| Other tasks only while the caches or the site are full | 0.98 | 1.069 | 3.3 |
| **As built:** 20 GB, 16 jobs remembered, the most bytes win, from a quarter of a job's inputs | **0.96** | **1.060** | **3.2** |

The first row flatters the gain, since real pilots already shared the copies that were in use. The last two restrictions cost next to nothing, and are why a grid with fast caches writes no more to its pilots' disks, and keeps its order of users.

| Tried, and not kept | Served | 90% done | Against |
|---|---|---|---|
| 8 GB a core; 80 GB | 1.02; 0.91 | 1.073; 1.050 | 0.95, 1.066 |
| The job that spares most for each core-second | 0.93 | 1.069 | The same |
| Also jobs that the plan would rather run elsewhere | 0.93 | 1.065 | The same |
| Other tasks only in place of a job that mixing would have passed over | 1.03 | 1.080 | The same |
| 32 jobs remembered; from a twentieth of the inputs | 0.96; 0.95 | 1.061; 1.065 | 0.96, 1.060 |
| A job's siblings wait half a job's time for its pilot; one and a half | 0.97; 0.97 | 1.076; 1.083 | 0.98, 1.073 |
| Streams wait for blocks that are on their way for another job | 0.97 | 1.072 | The same |
| That, and streams read whole copies too | 0.95 | 1.068 | The same |
| Kept bytes do not count toward a full pipe (built, and removed) | 0.97 | 1.062 | 0.96, 1.060 |

[`kept-inputs.patch`](kept-inputs.patch) has the waiting and the two kinds of sharing, for the model and the planner. Both were expected to gain more, since siblings still fetch a fifth of what is read. Why they miss was not found.

## The design

| Question | Choice | Why |
|---|---|---|
| What does a pilot report? | One number, its room. The leader remembers what it bound there. | A list of files would be kilobytes in each request of a million pilots. A wrong guess costs only the fetch that the job would have made anyway. |
| What does a match cost? | The readers of the first and last input of up to 16 recent jobs, 16 of each at most | Jobs read runs of a dataset, so the ends find the siblings. A job is forgotten once nobody waits for its files. |
| Where do blocks lie? | In a file with holes, as an item beside the whole copies | One order of eviction and one account of room. It is held only during a read or a write, so a job can always have the room. |
| How are they checked? | A CRC-32C on disk, salted by file and place, and a bit in memory | They were proved as they came. Sums in memory would take 25 MB a core. |
| Who may read them? | Whoever is bound an entry with the same digest | The leader signs a capability for every input of a binding, so asking a cache again would prove nothing. That was built, and removed. A hash alone is not the key, since it can be known without the right. |
| A range that is partly there | One request, from the first missing block to the last | Never more round trips than before |
| A slow disk | Up to 64 MB wait to be written, and the rest is not kept | A stalled read can spoil a run. |
| Several pilots that lend the same disk | Kept inputs go once the fifth that a pilot leaves free is being used | Lent disk used to stand mostly empty, which hid that mistake. |

Keeping blocks costs a pilot 0.5 s of CPU for each GB, and reading them back 0.35 s (`BenchmarkKeptBlocks`, in runs of 64 KiB, through the page cache, one run).
Finding the job adds 18 µs to a binding, on a pilot of 64 cores whose files forty tasks read (`BenchmarkRereading`).
At 500,000 slots, where pilots are large, that was a fifth of a simulated night's CPU. A slot now compares 32 jobs at most, each once, and passes over remembered jobs whose files' ids lie elsewhere.
The benchmark's 11 to 13 µs over a pilot that keeps nothing became 3 or 4, in two noisy runs each, and six nights of 1,000 slots did not change. **Neither the saving nor the cap's cost was measured at full size.**

## On fresh seeds

Seeds start at 7001. "Without" has this, [learned rates](read-rates.md) and [deeper links](second-copies.md) taken out of the same code, which was from before tasks had turns. It still shares the copies that are in use.

| Without, and then with | Seeds | Finish (error of the difference) | 90% done | 99% | Stalled, % | Served over read | Medium tasks |
|---|---|---|---|---|---|---|---|
| `real-night`, 8,000 slots | 5 | 1.46, 1.40 (0.07) | 1.11, 1.03 | 1.18, 1.12 | 19, 11 | 1.27, 1.04 | 3.1, 2.7 |
| `heavy-night`, 8,000 slots | 5 | 1.22, 1.17 (0.02) | 1.06, 0.98 | 1.11, 1.04 | 17, 9 | 1.28, 1.01 | 3.1, 2.7 |
| Its third night, 1,000 slots | 10 | 1.50, 1.45 (0.03) | 1.30, 1.21 | 1.37, 1.29 | 21, 14 | 21% less | 3.6, 3.2 |
| `real-night`, 1,000 slots | 16 | 1.41, 1.40 (0.02) | 1.17, 1.07 | 1.29, 1.23 | 23, 14 | 1.24, 0.97 | 3.9, 3.4 |
| . . . without only kept inputs | 16 | 1.42 | 1.16 | 1.29 | 23 | 1.24 | 3.9 |
| . . . without only learned rates | 16 | 1.43 | 1.12 | 1.24 | 19 | 1.08 | 3.6 |
| `columns` | 10 | 1.09, 1.07 (0.01) | 0.98, 0.98 | 1.05, 1.05 | 0 | 1.21, 1.00 | 1.4, 1.4 |
| `skims` | 10 | 1.28, 1.23 (0.02) | 1.00, 1.00 | 1.10, 1.07 | 0 | 1.14, 0.99 | 1.4, 1.4 |

The bulk ends 0.08 to 0.10 sooner wherever caches have a limit. **The finish gains far less**, since links and the last jobs then end the night, and no aim for it is met.

## On real processes

`heavy-night` 41 at 100 slots, of length 1.5 and a quarter of the data, was replayed twice with these changes and twice with the build from before them, which also lacks other work. The machine was saturated for 15 to 47% of each run, so the bytes are the best evidence.

| | Before | After | The model: before, after |
|---|---|---|---|
| Served, GB, of 6.1 read (one run each) | 8.8 | **7.4** | 8.1, 7.0 |
| Stalled, % | 33, 34 | 27, 29 | 38, 31 |
| 90% done, s | 451, 440 | 410, 430 | 468, 446 |
| The median medium task, s | 115, 141 | 78, 77 | 125, 94 |
| Finish | 1.64, 1.65 | 1.60, 1.72 | 1.66, 1.69 |

Neither run with kept inputs broke a promise. The deeper links were not replayed.

## What is left

Of the 0.99 that caches still serve, 0.25 is a region's first read of a file and 0.34 another task's. Siblings of the same task fetch 0.23, restarts 0.11, and pieces that copy a whole file 0.05.
A restart after a crash avoids its machine on purpose. The model takes a pilot's disk to be as fast as it needs, and every machine to lend 20 GB a core.
