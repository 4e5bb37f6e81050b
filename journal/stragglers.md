# Stragglers

At full size 99% of `heavy-night` was done at 1.43 times the bound, and its last job at 2.6 to 3.5. The guess was long jobs on machines of a third the speed. All figures are from virtual time, as the mean finish over the bound with the worst in brackets.

## The trace

Release 0.6's planner, `--full-size --scale 8`. When the last attempt of each kind ended:

| Seed | Needs a GPU | Mostly waited for its inputs | On a machine under 0.65 | Other long ones |
|---|---|---|---|---|
| 1 | 1.55 | 1.56 | 1.36 | **1.75** |
| 2 | **1.84** | 1.72 | 1.75 | 1.71 |
| 3 | **2.46** | 1.31 | 1.33 | 1.36 |
| 4 | 1.38 | 1.63 | 1.33 | **1.79** |

**So the guess was wrong for that planner at that size:** no night ended on a slow machine. Four jobs shared one GPU, and streaming jobs sat all night behind a small region's link.
It became right once GPUs were counted and columns staged. Then the six nights below ended at 1.75 on average, as did their last attempts on slow machines. To work on this before then, links were made 20 times as fast and GPUs, caches' rates and sites' links were taken out:
at 4,000 slots that night took 1.255 (1.43) of the unchanged bound, and 0.982 (1.01) with the first version of these remedies, on seeds 1 to 6.

## What it gains

Seeds from 13001, on which nothing was tuned.

| | Seeds | Without | With | Races, won by the racer | Moves |
|---|---|---|---|---|---|
| `heavy-night --full-size --scale 8` | 6 | 1.747 (2.00) | **1.305 (1.38)** | 176, 21 | 37 |
| `heavy-night` | 16 | 1.523 (1.99) | 1.473 (1.88) | 6, 2 | 2 |
| `night` | 16 | 1.281 (1.39) | 1.272 (1.42) | 0 | 0 |
| `night --divisible 0.7` | 16 | 1.191 (1.41) | 1.189 (1.50) | 0 | 0 |
| `stampede --divisible 0.7` | 16 | 1.261 (1.39) | 1.246 (1.31) | 0 | 0 |

Only the first row is beyond the noise. The last three have equal machines, and show that noise in the learned speeds does no harm. A night of 500,000 slots was not run.

At 8,000 slots losers took 0.16% of slot time, and 69 racers gave way to other work. Small tasks' waits, the worst user's turnaround and the planner's time did not get worse by more than 1%.
At 1,000 slots small tasks' worst extra wait was 28.5 s against 25.7 on these seeds, and 31.0 against 31.6 on seeds 1 to 36.

Each remedy alone, with learned speeds, on the six nights of 8,000 slots. Each leaves a bad night that the others mend.

| None | Placing late jobs by speed | Moving | Racing | All |
|---|---|---|---|---|
| 1.747 (2.00) | 1.591 (2.02) | 1.498 (1.88) | 1.522 (2.20) | 1.305 (1.38) |

## What was learned on the way

| Step | Result |
|---|---|
| Speeds from finished jobs alone | The longest jobs start first and together, so a small slow machine may finish nothing for 15 hours. Comparing running jobs by their steps or streamed bytes took the eased night at 2,000 slots from 1.007 to 0.990 on 12 seeds. |
| Holding a mere overrun against the machine of a job that can move | 0.990 to 0.984, which is unproven. It is kept since a move costs next to nothing, and a job that copies its inputs shows no progress. |
| Overdue as three deviations over the task's mean | On a running grid almost nothing was raced. Three hung jobs of twelve raised the mean and the spread until none looked late. The model has no jobs that hang, so it never showed this. The median and the lower half's spread are not moved by them. |
| Racers only where the inputs are | On a running grid, a hung job with a 30 kB input was never raced, since its region had one host. A racer may now fetch over a link that is idle. |
| Racing only jobs with no save ahead | 1.454 (2.22) on 36 seeds at 1,000 slots, against 1.421 (1.70) with savers raced too. [How that stays safe](racing-in-the-log.md). |
| Refusing slow machines by a job's worst length, not its expected one | 1.426 against 1.421. Not kept. |

A benchmark on each pilot would show a slow machine at once, but not one that sickens later or is slow only for some programs. The scenarios forbid telling speeds, so it was not tried.

## What is left

At 8,000 slots the night now ends on long jobs on sound machines, at 1.29, while the last on a slow one ends at 1.20. In the smaller nights that were read, such jobs had started late, or had waited for caches for hours. No second attempt helps those.
Seven races in eight are lost or given up. That is cheap on lent machines, and less so on rented ones.

## The exact rules in release 0.7

### What a user sees

| Command | During and after a race |
|---|---|
| `tess jobs` | The job is running, and its reason is `a second attempt races a slow one`. |
| `tess why` | Where each attempt is, and which races which. |
| `tess show` | A row for each. The racer's says `raced attempt 1`, and the loser is `stopped`, with the winner's host. A move is a `stopped` attempt that says so. |
| `tess hold`, `tess cancel` | Stop both. |
| `tess usage` | The loser's time is lost, but for what the winner took over from its save. Both count toward fair share. |

A loser costs no try, even if its program fails. Your program runs twice at once, as it always may, so it should write only to its outputs.

### Machines' speeds

No pilot says how fast it is. The scheduler compares each finished job with the others of its task. After a typical job's time it also compares running jobs by their finished steps, or by how much they have streamed.
A machine starts at its site's speed, or at that of the last pilot on its host, and is judged by about its last 32 jobs. A new leader learns all this again.

### What is done

A job is **late** if it needs over 0.65 of the time that the queue will take. A move or a race must be expected to save a sixth of what the job has left, and 5 minutes more. On a slow machine a job is judged as if it were one of its task's longest.

| A late job that | Is |
|---|---|
| Waits, and cannot be cut | Given the fastest idle machine of its region. It refuses one under 0.85 of the average speed if the region has a better one, for at most the time that it would lose there. |
| Has steps that it has not started | Trimmed of them. |
| Has such steps, but was handed out by a relay | Stopped, if it would outlast the queue and ten minutes. It loses its present step, resumes, and is then trimmed. |
| Has saved with `--checkpoint`, and is held up by its machine | Asked to save and leave, if that machine is slow or a faster one of its region is idle. It stays once it has been stopped six times. |
| Would still end sooner on an idle machine of another host | Raced there, from its last save. A job or piece is raced at most three times. |

A job that has waited for its inputs is expected to go on waiting at that rate, for at most as long again. One that has taken three times its peers' median, and more than their spread explains, is expected to need its excess again.

A racer runs in the job's region, in one that holds its inputs, or in one whose link has nothing else to carry. **It takes only a slot that no waiting job can use,** and is stopped within 5 seconds once one can. The exception is the [rescue](full-size.md#what-ended-the-night) of a late job that cannot save, and is on a slow machine or far behind its peers. Its racer displaces a job of that region that saves, and keeps the slot.
It counts toward `max_running_per_user`, and keeps off reclaimable machines if its job must.

### Racers and saves

A racer loads its job's newest save and makes none, so the first attempt's saves are never displaced. If it finishes a piece, that part goes to the stores and not to the caches.
If the first attempt ends unfinished, a racer goes on alone only if it had no save to make: it runs a job that cannot save, or one last step. Otherwise it is stopped, and the job resumes as usual.
The queue's page has the log's rules.

### Limits

- A job that is simply far longer than its peers looks hung, and is raced in vain while slots are idle. That time counts toward its owner's fair share, and keeps a factory's pilot from leaving.
- A task with under four finished jobs has no peers to judge by.
- Merges of pieces, uploads, jobs of a held task, and a last try under `--skip-failed` are not raced. Nor is a job whose program has failed in a race.
- Racing begins once every matchmaker is of release 0.7. A pilot of release 0.6 can be raced, and runs no racer.
