# A region's stock, and reports that outlive the centre

A region that was cut off was useful for 0 to 3% of the cut, since every start needed the leader's log. With the matchmakers down, pilots left after 60 leases and took the only receipts with them, so finished jobs ran again.
[The rules below](#the-exact-rules-in-release-07) describe what was built.

## A stocked job waits, and is not a live attempt

[Racing in the log](racing-in-the-log.md) expected a stock attempt to be live, with the centre's as its racer. Then a million jobs would show as running, each would cost a binding and an end, and the centre's ordinary attempt could not save.
So the log has one bit for a stocked job, and learns of a run only afterwards, by **adoption**. That is a single operation, which refuses, commits or makes the run live, and never takes the same name twice.
Relays therefore need no agreement and no sound disk: the worst that they can do is to run a job again.

| Jobs of one task in a command | Log, bytes a job | Database, bytes a job | Beside a binding and a commit, with no usage |
|---|---|---|---|
| 1,000 | 1.9 | 0.2 | 148 and 384 |
| 10 | 2.7 | 20 | 152 and 419 |
| 1 | 9.0 | 199 | 153 and 700 |

Each relay causes one command every half lease at most, for up to 20,000 jobs. At most 1,000 jobs a second enter stocks, which bounds the cost for very short jobs.
While nothing is cut, no decision depends on the stock: `night`, `night --divisible 0.7` and `stampede` end at the same instants with and without it, on seeds 16001 to 16008. The planner's CPU was 108 s against 107.

Tickets are dearer than the log. With trivial jobs and a lease of 10 s, three pairs of `tessbench control` side by side gave 12% fewer, 8% fewer and 1% more commits a second, and 10 to 25% more of the leader's CPU for each.
So jobs of under 5 s are no longer stocked, and what remains for them is one more capability in each binding. One pair then gave 3% more CPU and 10% fewer commits. The machine was overloaded, so that needs measuring again.

## Names

| Option | Fault |
|---|---|
| A number for each relay | One with an old disk uses its number again. |
| A range of numbers for each job, and a seat for each pilot | Every ordinary first attempt would have a large number, and seats need a logged counter. |
| The job's next number, and 64 random bits beside it | Built first. Outputs were safe, but two runs had the same `TESS_ATTEMPT`. A script that told runs apart by that found the region 125% busy, and so could any user's program be fooled. |
| **A random number, and more random bits with the ticket's number** | Chosen. The ticket's number fences a restore, after which a chained job may have other inputs. |

Each handout's saves are filed apart. Both sides of a cut can then save, and "the highest attempt wins" needs no exception. A binding lists where to look, in order.

## Who keeps a report, and who moves a parked output

Stores know nothing of jobs, and a new leader would have had to ask them all. A relay is already the way by which a leader hears of a region, so returning reports before passing on requests gives the order that is needed.
Relays do not talk to each other. A pilot with no leader turns from one to the next anyway, so each learns from pilots what the other has handed out. One that restarts gets every report again, and hands out nothing for half a lease. The simulation showed a job run twice without that wait.

A parked output is streamed through a relay, although the control plane otherwise moves no data. Pilots as carriers would have needed a new kind of attempt, and there may be none left.

## When the centre takes the jobs

| Rule | Real grid, useful share | `heavy-night`, seeds 1 to 16: finish over bound; useful share |
|---|---|---|
| For idle cores, and jobs whose worst case outlasts the queue | 83% and 74% | 1.437; 0.56 |
| **The same, by their expected length** | 99% and 98% | 1.436; 0.56 |
| For idle cores only | | 1.440; 0.57 |
| Only once no other job waits | | 1.423; 0.58 |
| As many as there are idle cores, once in a job's time | | 1.408; 0.56 |

The model's differences are noise. The fourth rule would leave slots idle behind jobs that cannot run. With a heavy tail, the first released nearly everything.
The real grid had two regions of 16 slots, a lease of 1 s, four users, log-normal jobs of 15 s at the median and 35 on average, and a cut of 180 s, once with stores in the region and once without.
Two fresh seeds then gave 98.2% and 99.6%. The second's first run outlasted the script's 500 s of patience and gave no figure. Run again, it had at 400 s only a job of 322 s left, which had started late.
In `long-cuts` at `--scale 0.12`, with reclaims and faults of relays and of the leader on an overloaded machine, the eight cuts of two seeds gave 65% to 89%, and 80% on average.

## What it gives the heavy night

On seeds 16001 to 16008, where "no faults" keeps only those of pilots and sites:

| | Finish over bound: mean, worst | Faults add to the finish | To the bound | Beyond the bound: mean, worst |
|---|---|---|---|---|
| No faults | 1.420, 1.55 | | | |
| No stock | 1.328, 1.41 | 7.1% | 14.5% | -6.4%, -0.9% |
| Stock | 1.315, 1.37 | 6.1% | 14.5% | -7.3%, -0.7% |

So the aim of 5% is met, but it was met without the stock. A small region's three hours are 0.6% of the night's slot time.
**The region itself is useful for only 60% of the cut there, and 21% at worst, against the aim of 85%.** Its slots are busy for 82%, since the planner stages just in time and the region runs out of warm jobs.
The rest goes to reclaims, and to jobs that the centre ran too because it had idle slots or their tasks were small. Staging for a cut's sake would spend the scarcest links on a rare event, and was not tried.

## Wrong guesses

- That a handout could do without being trimmed or raced. A long one then ended three of those eight nights at about twice the bound, and the mean was 1.621 against 1.363 with no stock. Sixteen other seeds had not shown it. It is now moved or raced, so those eight seeds were looked at twice.
- That a job is warm when its inputs are. No plan stages sent files, so a task that had yet to start in the region had no script.
- That a relay which reaches the leader reaches the stores, and that one which has restarted knows what is lost. An independent model tester found jobs that hung for the first, and live handouts that were dropped for the second.

## Checks

`go test ./internal/control/stock -seeds N` joins the real queue, ledgers and custody under lost, late and repeated messages, old and empty disks, cuts, failovers, cancels, holds, retries and bans. The leader's loop is only modelled there.
Of seven faults put into the code it found five, and the other two once it also demanded that a live handout is alone.

`long-cuts` at `--scale 0.12 --data 0.3` has links of 72 kB/s, and does not recover from its cuts: the replay's proxy runs out of open files. The build before the stock fails in the same way.
Handshakes queued for longer than their callers waited, which [has since been mended](full-links.md).

## The exact rules in release 0.7

| When | What happens |
|---|---|
| Beforehand | The leader logs a **stock** for each region: waiting jobs that have never run and whose inputs are there. It is for four hours, with at most 64 jobs a core. Each relay keeps it on disk, and reads its sent files and software into the caches. The jobs are scheduled as if there were no stock. |
| No relay has heard a leader for 30 s | Relays start those jobs as **handouts**, with users in turn. They keep pilots' reports, of earlier attempts too, so a pilot may go. |
| A job finishes | Its output goes to two stores. If none answer, it is **parked** on two of the region's caches, in the room for parts. If that is full, its pilot holds it. |
| Elsewhere, meanwhile | The region's stock and running jobs wait for 5 minutes. After that they run elsewhere as slots would stand idle, or if they would end after all other work. After four hours they wait like any others. A small task's jobs wait only the 5 minutes. |
| A leader answers | Each relay returns what it has seen before it passes on any request, and takes parked outputs to the stores. If no relay can for 6 minutes, those jobs run again. |

### What commits

Two relays, or one with an old disk, may hand out the same job. So each handout has a random name for its output and saves, and a random attempt number over a billion, which is its `TESS_ATTEMPT`.
The leader enters it in the job's history once. Until then the job shows as queued, and `tess why` says that a region may be running it.

| The handout | Result |
|---|---|
| Has receipts from two stores | It commits, and any other attempt stops. |
| Is parked, or still runs | It becomes the job's live attempt, unless the job has been cut into pieces. One that runs also gives way to an attempt that is further on. |
| Failed or was interrupted | It costs no try, and its logs are dropped. After an interruption the job goes on from its last save, during the cut too. |
| Is of a job that has committed, or is cancelled, held or over its quota | It is stopped, and its output is deleted. A retry's jobs are new ones. |
| Is of a banned user, or ran under a revoked token | The same. |

### Limits

- A region can run only what it holds, and the planner stages nothing for a cut's sake. Jobs of under 5 s are not stocked. A task with over 64 MiB of software is stocked only where it has run.
- No pilot can enter during a cut, and one with no work leaves after `--idle-exit`.
- Relays heed neither priorities nor past use. A user's handouts count toward `max_running_per_user` only when stocked.
- A handout is never cut into pieces, so a long one is stopped once its region is back. Its saves are not copied out of the region.
- An attempt from before the cut is lost once its job has been bound elsewhere.
- If a pilot and all its relays' disks are lost together, its handouts go unrecorded, and their outputs stay until their task is removed.

A relay's `/metrics` has `tess_relay_stock_jobs`, `tess_relay_handouts_total` and `tess_relay_kept_reports`. Its stock may take up to 1 GiB of memory, and four times that of disk.
