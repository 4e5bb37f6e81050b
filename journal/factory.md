# How a factory keeps its limits, and how full its pilots are

## Limits

A factory can be killed between asking for a pilot and hearing the answer. A batch system can acknowledge a job and forget it, or forget
one that is running. A cloud can list an instance minutes after starting it. Counting only what the back end lists passes the limit in
two of these cases, and counting only what was acknowledged leaks places in another.

So a pilot counts while any of three sources vouches for it: the back end's list, the matchmaker's leases, or a ledger entry, written
before the request, whose time to turn up has not run out. The factory chooses the names, so a lost ledger costs only the record of
spending. The budget works the same way: a pilot's whole cost is set aside first, so it holds even if the factory never comes back.

What real Slurm (22.05) taught:

- `SLURM_JOB_END_TIME` is not set there, so a pilot shortened by backfill would not know its end. The script asks Slurm. Asking with
  `squeue` failed in the test, because the submitter's `SQUEUE_PARTITION` is exported into the job; it now uses `scontrol`.
- `scancel ID` fails for a job that has just ended, and `scancel --name` does not.
- Run under `srun`, the pilot gets `SIGTERM` when a preemption's grace begins. The test holds it to that.

On EC2 the script carries no token, unlike on the other back ends. Jobs share the instance's network and so can read its user data.
The official SDK's EC2 package added 5 MB to the binary and about 100 CPU-seconds to a cold build (one run, on a busy machine).

The `commands` back end was run against HTCondor 23.9 with the three commands that are now in the docs. It showed that a site with
room for one pilot hid its failure: a refused request keeps its place for two timeouts and the lag, and only the second failure was shown.

## Asking for pilots that will have no work

Each of these had pilots started, left idle and replaced for as long as a job waited. They were found by reading `Wanted` beside the pilot.

| Cause | Now |
|---|---|
| A job's `--time` equal to the pilots' own. A pilot has less left by its first request. | The offer leaves out the drain and an allowance for starting. |
| Memory or disk left open in `site.yaml` counted as unlimited. | The factory takes them from the pilots that have joined. |
| The jobs of a user who has as many running as a user may. | They are not counted. |

Two more backed a sound site off: pilots that joined and left within one cycle, as a one-user pilot with a short job does, and pilots that
started during an outage of the grid. The matchmaker now names the first kind, and the factory excuses the second.

## Orphans

Four pilots were found running 26 minutes after their grid was killed, with `--idle-exit 10s`. The guess was that an idle orphan ignored its
limit. It does not: in a trial, the pilot with no job left after 10 s. The one that stayed had finished a 4 s job, and held the output.

| Rule for a pilot that holds only results | Against |
|---|---|
| Wait 60 leases | A whole site stands idle for an hour, for seconds of work. |
| Leave by the idle limit | A two-minute outage drops every result that is finished during it, and jobs take 75 minutes. |
| **Wait as long as the oldest job had run** | |

The last is the ski-rental rule. At first a job that streamed its input from a frozen cache counted as computing. With a lease of 1 s its read took 45 s to give up,
which then counted as work worth waiting for, so the pilot stayed for the 60 leases. A read that has had no byte for a lease now stops the count, and that pilot leaves after 4 s.

## Idle pilots

The aim was slots 90% filled within three cycles, with pilots idle under 5% of their time. Filling was never the problem. Idling depends
on what is counted, so the report gives both: time in which a pilot has no job at all, and slot time with no job bound.

### First tries

These are single runs of `stampede` (seed 1, `--scale 0.25 --length 0.5`) on a busy machine, while the scheduler was still changing:

| Change | No job at all | Slots with no job | Finish, s |
|---|---|---|---|
| Scheduler that binds cold jobs too | not measured | 6.5% | 185 |
| First planner, which binds only ready work | 5.8% | 17.2% | 135 |
| The same, serving the fullest pilots first | 7.9% | 17.5% | not recorded |
| Later planner; pilots leave after two idle cycles, not four | 2.7% | 7.2% | 92 |

The first row flatters: those slots were bound, and stalled on data for half of that time.

I guessed that ready work was being spread thinly over many pilots, and that filling the fullest first would let the others empty and
leave. It made no difference to slots, and more pilots came and went (142 against 121). It was one line, a sort of a region's offers by
free cores, and was not committed.

The last row changes two things at once, so it does not say how much is due to each. The first published figures, about 9% with no job at all,
came from six replays that saturated one machine.

### Where the time went

Remeasured at `0fdb869`, two replays at a time on 16 cores, with no job at all it was 2.3 to 3.2%. With four at a time it was 7.4 to 9.1%, and a
pilot took a median of 2.6 to 3.7 s to get its first job. So saturation was the cause. But the time that a site loses is that of slots, and there the aim was missed:

| Percent of slot time, seeds 1 and 2 | `night` | `stampede` |
|---|---|---|
| Before a pilot's first job | 1.4, 1.1 | 1.6, 0.6 |
| After its last | 1.4, 1.3 | 1.2, 1.4 |
| Pilots that never had one | 0, 0 | 0.5, 0.8 |
| Partly busy, before 90% of the work was done | 0.1, 0.9 | 2.5, 4.8 |
| Partly busy, after | 2.2, 2.6 | 2.0, 1.7 |
| All | 5.0, 5.8 | 7.7, 9.3 |

The report had said 4.4, 5.4, 7.2 and 9.0. It summed bound time over the grid, and a slot is bound again while its last job uploads. It now counts each slot once.

### Designs

I added a model of factories to a copy of the virtual-time simulator, which is not kept. With 0.15 s for a pilot's start it gave 4.9 and 8.4% for the
old design, close to the replays. These are means of eight seeds of `stampede` at the same scale. Like designs differed by 0.02 or more in their finishes, so those rank nothing.

| Design | Slots idle, % | Finish over the bound |
|---|---|---|
| As it was | 8.4 | 1.32 |
| Serve the fullest pilots first | 8.1 | 1.32 |
| Leave after one idle cycle, or half of one | 7.5, 6.9 | 1.32, 1.31 |
| Ask for less, by the jobs that 15% or 40% of the region's cores would take | 7.7, 6.8 | 1.32, 1.31 |
| Move the emptiest pilots' jobs into others' free slots, and dismiss them | 4.6 | 1.33 |
| That, and ask for less by 15% | 3.5, with the fullest served first too | 1.31 |
| That, and ask only for demand that has lasted a cycle | 3.7 to 3.8 | 1.31 to 1.36 |

Nothing that only tunes starts and exits comes near 5%, because most of the loss is in pilots that still have a job. Moving jobs is cheap, since
the scheduler could by then displace a job that has saved. It is `Repack`, from `031cb16`.

Of the ways to ask for less, a fixed share of the region's cores rests on a forecast of run times, and would leave jobs waiting for as long as it
was wrong. Subtracting the cores that were measured to come free gained only 0.4. Waiting a cycle needs no model, and replaced the old damping,
which asked for three quarters of what was missing. It does not apply when there is more work than the site could take, so the first wave is not delayed.

With the real `Repack` and the later scheduler in the model, over twenty seeds:

| | `night`: idle, finish | `stampede`: idle, finish |
|---|---|---|
| Every pilot always there | 1.12 | 1.30 |
| Factories as they were | 3.8%, 1.14 | 7.8%, 1.31 |
| Lasting demand, one idle cycle | 3.2%, 1.14 | 6.3%, 1.30 |
| Lasting demand, two idle cycles, `Repack` | 2.4%, 1.14 | 3.9%, 1.31 |
| **Lasting demand, one idle cycle, `Repack`** | 2.2%, 1.14 | 3.5%, 1.33 |

The replay's pilots now leave after one cycle, not two, which is worth 0.2 to 0.4 of these points. On real processes seed 1 went from 5.0 to 3.2% in
`night` and from 7.7 to 4.1% in `stampede`, finishing in 81.2 s both times and in 92.6 s against 93.7. Seed 2 ran while the machine was saturated, and gave 5.5
and 5.3%, finishing in 91.1 s against 84.0 and 104.9 against 100.7. The scheduler changed between these runs too. [The figures](figures-0.7.md#factories) have the fresh seeds.

`Repack` acts only on a factory's pilots, since nobody would replace another. The pilot is told to go by the leader and not stopped through its back end: a
`SIGTERM` gives a save only the notice, and an admin's `stop` may give it nothing.

## The exact rules in release 0.7

Each cycle (30 s) it lists its pilots and offers the matchmaker what it could still lend. The matchmaker may stage data for that
capacity, and answers with the number of pilots that would find ready work. If that is all that the site could lend, the factory starts
them at once. Otherwise it starts those that are wanted in two cycles running, since the pilots that are there take a short burst first.

A factory offers the tags, memory, disk and time that its recent pilots have really had, within `site.yaml`. If jobs wait that need more and the file allows it,
it tries one pilot after 16 cycles with no new one, and then at doubling intervals up to 256 cycles. Until a pilot joins it offers either processor, unless `pilot.tags`
has `arch=`. It forgets all that when it restarts. Once its newest pilot has the host of another of its last eight, the next is expected to be like one of those. A job that has failed on all their hosts, or whose owner they do not serve (`--fallback-user`), has another pilot tried after 32 cycles. So that the first job with `--image` or a CVMFS repository has a pilot started, list `apptainer` or `cvmfs=REPO` under `pilot.tags` too.

| Matter | Rule |
|---|---|
| `max_pilots`, `max_cores` | Count every pilot that is listed in any state, holds a lease, or was asked for and may yet turn up. A pilot is written to `dir` before it is asked for. Nothing starts while listing fails, or if a limit or the budget is 0. |
| `budget` | A pilot's whole `time`, plus 10 minutes, is set aside before it is asked for, and the rest is returned when it ends. Disks are not counted, and traffic only with `egress_per_gb`. Deleting `dir` forgets what was spent. |
| Idle and orphaned pilots | A pilot ends itself after `pilot.idle` (four cycles) with no work, with or without the factory and the grid. Waiting pilots that are unwanted for as long are withdrawn. |
| Partly idle pilots | A pilot that has had cores to spare, and no new job, for `pilot.idle` is dismissed if all its jobs have saved and fit on the region's other pilots. They save again, move, and lose no try. A job moves at most three times, and a pilot with under a tenth of a typical job's time to go is left alone. So is one with a job that cannot save. |
| Failures | A refused submission, a pilot that ends before it joins, or one that runs for `join_within` without joining pauses the site for 1, 2, 4 and up to 32 cycles. From the second failure it tries one pilot at a time, and `tess grid` shows the cause. `dir/last-failure.log` has that pilot's output. A pilot that misses the grid while the factory cannot reach it either is no failure. |
| Pilots that never start | Whatever the reason, a site has a problem once no pilot runs and one has waited for `start_within` (6 h). The pilot keeps its place in the queue. `tess grid --check` fails on a site's problem, and `tess why` quotes it for each job that would fit there. |
| `pilot.time` | Counts from the start of the pilot's script, so `pilot.setup` uses some of it. |
| Outages of the grid | No pilot is started. Those that run work on, and hold their results for up to four hours. |
| Restarts | A new factory finds its pilots by name. They keep their cores and time, whatever `site.yaml` now says. Two factories at one site need different `name`s if they have the same back end. |

A pilot killed without notice keeps its place under the limits until its lease runs out. The site's token is fixed at start, and
must reach at least one of the matchmakers that it names.

### Gateways

The gateway connects only to the matchmakers, the stores, the caches and its region's relays. TLS runs from the pilot to the server,
so the gateway sees no token or data. It follows the matchmakers when they move, and keeps the servers' addresses in `~/.cache/tess` (or under
`XDG_CACHE_HOME`) for a restart during an outage.
