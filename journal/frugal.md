# Refetching less: whole jobs, and waiting for a lull

## The problem

After [refetch.md](refetch.md), P4's 1.3 still failed in some simulated nights, nearly all with one region. The independent checker wrote `late_tasks.py`, whose plain scheduler, the witness, tells which
nights can certainly be run within the bound. On its seeds 1 to 120 tess was over in 7 of the 566 that can, and 21 of the 34 others. I added sets of my own, which are not kept. The one that mattered has 60 nights of
random pairs, all in one region, with caches for under two fifths of the files and each file in four to eight pairs. There tess was over in 39, with a mean of 1.39, and the witness in 58.

Traces showed two separate causes.

- **Order.** A file's value is the work that it lets start. It says nothing of how long the file must then stay. Offline, on random pairs, taking the job that lacks least gave 1.5 to 1.7, and tess 1.41 to 1.54.
  A greedy rule gave 1.11 to 1.22, about what annealing found: count each job as retiring its part of each of its files, and take the job whose missing bytes retire most, with all the jobs that they complete.
  Which file was evicted hardly mattered.
- **Lateness.** A link that works as fast as it can has flushed a dataset by the time that its next task comes. Only waiting lets late tasks share a fetch.

## The options

For order, on the 60 nights of pairs. Time is over the witness's.

| | Over 1.3 | Mean | Time |
|---|---|---|---|
| Before | 39 | 1.39 | 0.78 |
| More patience before evicting, and the lull | 36 | 1.39 | 0.86 |
| The greedy rule over the whole window, once 4% is refetched | 22 | 1.25 | 0.66 |
| The same from the start | 14 | 1.21 | 0.64 |
| **Over the readers of the link's wish list, in at most 20,000 steps; from the start if the only region is cramped; due jobs still served** | 21 | 1.23 | 0.67 |

Searching the window does not scale, and never serving due jobs breaks the stated wait. Using the rule everywhere from the start cost refetches with bulky jobs in two or three regions, and it sets aside fair share and urgency, which value carries.

For lateness, on 861 nights that the witness can run and 110 that it cannot. The last three columns are time over the witness's.

| | Over 1.3, of 861 | Of 110 | One region | Two | Nights that read nothing twice |
|---|---|---|---|---|---|
| Before | 17 | 63 | 0.99 | 0.91 | 0.98 |
| Wait for a lull in all submissions, if what has been evicted could break the allowance | 11 | 30 | 1.27 | 1.03 | 1.20 |
| With the greedy rule, patience, and refetching only what a streaming job reads | 7 | 25 | 1.27 | 1.00 | 1.20 |
| **Only tasks that read what has been fetched before put the lull off** | 7 | 27 | 1.24 | 1.00 | 1.02 |

The lull was dropped once before (`d528fb3`), because it stopped every link on a guess and never ended under steady submissions. This one is for one region at a time, and counts the risk as smaller with more regions.
It ends by the age of the oldest job, so a link with a standing backlog never waits, and loses no throughput. After half a day of evictions it goes by what was really asked for again.
It still costs a quarter more time on cramped one-region nights. I took that, since a promise comes before speed.

With twelve regions nothing moved: on 16 seeds `night` went from 1.167 to 1.164 and `small-caches` from 1.85 to 1.87. `small-caches` merged into one region, with half its room, went from 2.16 to 2.49, and its refetch from 1.06 to 1.01.
That is the worst price found, paid where it was not needed.

## What fresh seeds said

On the tuning seeds the feasible nights over 1.3 fell from 17 to about 4. On 1,000 fresh nights they fell only from 13 to 10, so part of that gain was fitting to noise. Nights of ordinary jobs went from 31 over to 12, of 800.
Nights whose jobs each take most of a cache went from 19 to 22, of 200, and from 46 to 42 with the tuning seeds added: no gain. The witness pools a region's caches, so some of those may not be feasible for tess at all.

Their traces show small tasks and the greedy rule opening several fronts at once, each of which strands files. Three more changes were tried on 600 such nights, of which 9 feasible ones were over, and none was kept:

| | Over 1.3 | Elsewhere |
|---|---|---|
| A job that takes over 15% of a region's caches is never express | 8 | |
| And every cramped region is frugal from the start | 8 | |
| The first, with a bonus for jobs that are partly there | 6 | 9 against 5 of 803 ordinary nights |

## What was not built

Two designs would make the figure hold for every workload, and neither saves a byte.

- **Stop at 1.3 until the ledger turns.** The bound would hold for each half day by construction. A user who reads a dataset twice would wait 12 to 24 hours beside an idle link and idle slots, and the same bytes would cross it later.
- **Spill evicted blocks to the stores.** They would come back over the same link, uncounted, and take room from what cannot be recomputed.

Whether P4 should outrank finishing in such a night is a question about the promise, not the planner. Today the work finishes, and the documents say where the figure fails.

## Wrong guesses, and what turned up

- I had guessed that the witness won by not taking popular data first. Dividing value by the number of readers gave 38 to 47 over on 180 nights, against 36.
- Small tasks could evict what ready jobs needed while the region was thrifty. In a frugal region that threw out files seconds after they had landed.
- **A streaming job could wait for ever**, in the released version too. Whether it overflowed a cache was judged by what it would read, and whether there was room by that plus what was already held of its files.
  Between the two it was neither passed through nor let in. One simulated night did not finish, which is how I knew. Both now use one measure.
- Room for a streaming job was set aside by its misses, which can be half of what it reads. On real processes eight such jobs overbooked a cache and waited on each other.
- The model evicted pinned files for a job that passes through, which real caches no longer do. Its count of pinned evictions now means only that pins overbooked a cache.

## The exact rules in release 0.7

### What the caches keep

Caches evict in this order:

| Evicted | Files |
|---|---|
| First | Files that were staged for one job, or fetched from an origin for one task, and that no other has read or waits for |
| | Copies that another region holds too |
| | Last copies that no job waits for, and files of jobs that could run here but have another home |
| | **Wanted**: what jobs that are ready nowhere have so far, and one copy for other regions to copy |
| | **Needed**: files of jobs whose home is here, and those being staged or copied |
| Last | **Pinned**: files of running jobs |

The planner counts the bytes of the last three kinds in each cache, and orders only what fits beside them. A job is bound only while running jobs' inputs fit in the
five eighths of each cache that saves and parts cannot take. A job that needs over half of that may use the whole cache.

### When the caches are too small

P4 lets a region fetch 1.3 times its distinct bytes from origins. The planner keeps a ledger of what each region has had in the last 720 to 1,440 leases (12 to 24 hours),
and rations that allowance. Caches tell a new leader of their last 50,000 orders, so the ledger outlasts an election, except for what jobs fetched as they ran.

| A region | Then |
|---|---|
| Holds over a tenth of its caches for jobs that are ready nowhere | It finishes those before it begins others. |
| Has refetched under 4%, counting what its evictions will cause | Its link evicts wanted files freely while slots are short of work, and needed ones for a small task. |
| Has refetched more, or is the only region and must fetch over 1.4 times what its caches hold | It is **frugal**. Its link takes whole jobs, first those that let most bytes go for good for each byte fetched. It waits for room, and evicts wanted files only once nothing runs or slots have stood idle for 8 typical jobs' time. Due jobs get a ninth of the link, unless they are of small tasks. |
| Would pass 10% | The job goes to a region that has not had its files, or can afford them. |
| Would pass 10%, and so would all the others | The job goes last, to the region that is least over. If it streams, it fetches only what it reads. It is never left undone, so 1.3 can be passed. |
