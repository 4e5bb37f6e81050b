# Saves: what a signal may cost a job

## An exit that crosses the signal

An exit 0 after the pilot's `SIGTERM` must not be committed. But a job that saves 15 times in its life sometimes ends just as the
signal arrives, and a restarted one may not have its handler yet. Neither is the program's fault.

| Rule | Result |
|---|---|
| Fail the attempt | Not built: sound jobs would lose tries by chance. |
| Run again from the last save | Not built: the same race returns at the same point, and a program that always exits 0 loops for ever. |
| Run again with twice the interval, and fail the third time in a row (a1ccad3) | 35 sound jobs of a replay on an overloaded machine lost a try. They had not reached their handler in three starts. |
| **The same, failing only once the interval has reached 2 s, or 30 s for a job that has saved before** (13a024e) | At the default interval it is the same rule. |

The mistake was to count tries where the evidence is time. The keeper, not the pilot, says whether the signal was sent before the
exit was collected, so there is no window in which a signalled run looks clean.

## A clean directory at each restart

Keeping the directory would be cheaper. But a program that leans on a file outside its checkpoint would then work in every test,
and give a wrong answer only after a real reclaim. Starting clean makes it fail the same way every time.

## Saving without an exit

A night replayed at a quarter of its size (250 slots, about 200 saves a second) used these cores; single runs on a busy machine:

| The jobs | Pilots | The replay | Matchmakers | Caches | Relays | Keepers, while alive |
|---|---|---|---|---|---|---|
| 1.9 | 1.13 | 0.8 | 0.65 | 0.43 | 0.40 | 0.17 |

We had suspected the sandbox. It is 2 ms a restart, and the job's own start was 4 to 6.5 ms. Two changes followed.

- With a 1 s lease each pilot pinged its relay ten times a second. Using an overdue answer as the sign of a frozen relay, and
  emptying one folder instead of six at a restart, took pilots from 1.13 to 0.76 cores (8ead380). Limiting the pilot to one
  thread made no measurable difference (0.74). What remains is flat; the largest part, a fifth, is staging.
- `--save-signal` lets a program save and go on (b9e7a5b), as programs with a slow start need anyway.

A live save can be torn, which would be a wrong answer. The pilot takes one only if the path has a new inode, no process has it
open for writing (the kernel refuses a read lease otherwise), and its size and time did not change during the copy. It copies
instead of linking, because the program may later write the same file in place. It looks by polling, not with inotify, whose
default of 128 instances a user is less than the pilots of one replay.

## Holding "at most one save" on a starved machine

With fourteen replays on 32 cores, 74 of 1,489 interruptions had cost more than one save. The guess was that starved pilots save
late. Seven replays on 16 cores (`faults` 907 to 913, `--scale 0.12 --regions 6 --length 0.5`, interval 0.6 s) gave 28 of 928, and
the guess explained only the small ones:

| Cases | Lost | What the history showed | Cause |
|---|---|---|---|
| 23 | 0.76 to 3.2 s | The next attempt resumed from a recent save, or there had been at most one. | Saves asked for or stored late, or an older copy loaded; the histories cannot tell which. |
| 3 | 4 to 16 s, everything | The old attempt had *finished*, after its lease ran out. | Its report was rejected, which the protocol also calls "settled". The pilot took that for a commit and deleted the checkpoints that the successor was about to load. |
| 2 | 2.7 and 3.3 s | Seven saves, and a resume from the first or from nothing. | Probably the loader, which stopped waiting soon after one cache had answered. It logged nothing, so this is from reading it. |

The second is no matter of speed, and the worst. The leader now names the attempts that committed (`69b1bbf`). The loader hears every cache that may
hold the newest save, and retries that save before it takes an older one (`62a94b3`).

For the first:

| Option | Result |
|---|---|
| Ask earlier when saves have been slow | Not built: it makes overruns rarer, and adds load just when there is too much. |
| Stop the program at each save until it is stored | Not built: every save pays, and it does nothing about a request that is late. |
| The pilot stops a program that is too far ahead | Not built: the pilot is what is starved. A lone sleeper at a cell's priority woke within 40 ms on that machine. |
| **The program runs only until a time that the pilot has granted, and its keeper stops it** (`f6a2a91`) | 0 of 1,000 on the same seeds and load, with the two fixes above. |

A late pilot now costs time and not work. The pilot needs no report from the keeper: time granted is a ceiling on work done, and a save is
filed at the moment it was asked for, which is a floor on what it holds. Asking a sixteenth early makes the bound one interval, not one
plus the sending, for 7% more saves.

What it costs: in those starved nights, slot time spent neither computing nor stalled was 1,800 to 3,300 slot-seconds a night before and 2,100 to 4,400 after,
and the nights were no longer (190 to 263 s before, 176 to 242 s after; the scheduler changed in between too). With the disk saturated as well, two nights did not finish
within their limit, since every save then took seconds; 1 of their 611 interruptions cost 1.65 intervals. They were not run on the old code.

With room on the machine (`reclaim-wave` at half size, two seeds), jobs that save spent 0.3% of their time neither computing nor reading, saves included.

What went wrong:

- The replay took a killed job to have slept until its death, which is false of a stopped one. It now reads what the kernel left in `select`'s timeout (`e5a5b4a`).
- The keeper first stopped programs with `kill(-1)`. Inside a process namespace that still walks every process of the machine, under the lock that forks need.
- A later wave showed one overrun that was none: a paused pilot started its attempt after the job had committed. The checker had been comparing
  with that attempt instead of the real successor, which could also have hidden a loss (`bd6f6bb`). Judged again, the counts above are 28 of 926 and 0 of 998.
- Retries seemed to add 3% to a wave's origin bytes. All of it was read by jobs displaced at the night's end; the report now gives the two apart.

## When is a program ready for a signal?

The keeper looked for a handler in `SigCgt`, so a program that uses `sigwait` or `signalfd` got no save for 30 s, and `SIGTERM` was sent blind. A blocked signal
now counts too, with two traps. A thread inside `sigwait` shows its signals as *not* blocked, so the pilot reads `wchan`. And `dash` blocks every signal
around each `vfork`, so a loaded machine made a plain script look ready and killed it. Requiring the process to be asleep did not help, because
`/proc/PID/status` is not read in one instant; a single thread with everything blocked now counts only if it has a `signalfd` open.

## Damage on the pilot's disk

Inputs were verified on arrival and then trusted. A replay that flipped bytes on pilots' disks had 6 of 92 jobs commit a wrong result. Hashing the inputs again
before every save would read an 11 GB input 15 times. Instead each file is read back once after its time has been set back, and a `stat` before every save
and at the run's end shows any later write (`15d94a0`). That misses a disk that rots by itself afterwards, and the program's own files.

## Surviving any one cache

Two losses, of 1.6 and 1.65 intervals, had no known cause, and their records were gone. So the code was read for every way in which one fault could
cost more than a save, and each got a test that failed on the old code (`5b777b6`):

| Fault | What it cost | Now |
|---|---|---|
| One cache is slow, or resets a connection from before its restart; then the other is lost | The save had counted as stored with one copy. The seeded test failed within two seeds for 2, 3 and 4 caches. | A save waits for two copies, and tries a broken connection once more. |
| The caches refuse for a moment | The job went on unsaved at once: 95 to 117 ticks past its save in 2 s, where 15 are allowed. | It waits five leases, as for silence. |
| The only cache is away at the resume | Everything, after six patiences: 18 s by default. | Five leases. |
| A cache is silent while a stale attempt goes on saving | Everything: each listing was out of date by the time the silent cache had been waited for. | The fetch follows the replacement on the cache that it is talking to. |
| A cache is full | Running jobs' only saves were dropped, oldest first. | New jobs are refused, and are told. |
| The pilot cannot unpack the save | It started afresh, and its first save hid the old one. | It gives the job back. |
| Sixteen lost attempts follow one that saved without telling | The binding no longer named it. The queue's history had a like fault at 64. | All are named, and each region's caches once. |

One suspect was innocent: a refusing cache beside a silent one did hold the job, since the joined error was still "silent".

The first row fits the loss that came just after a cache's restart. Another cause fits both: the keeper is a process too. With 24 busy processes on
its core it stopped a program 8 to 10 ms late at the median and 0.28 to 0.30 s at worst, which is half an interval in those replays. At the pilot's priority the worst was
0.02 and 0.19 s, too unsteady a gain to restructure it for. A real program is starved along with its keeper; the replay's only sleeps. Which cause it was cannot be known now.

It did matter. The independent check then counted five of some 13,500 interruptions and moves against P6, each 0.15 to 0.26 s over an interval of 0.6 s, on a machine with a load near 1,000.

| Option | |
|---|---|
| A higher priority, or a shorter time slice, for the keeper | A lone sleeper on that machine woke at worst 42 to 54 ms late at the keeper's priority, 3 to 20 ms at the pilot's, and 29 to 40 ms with a 0.1 ms slice. So priority does not explain 0.26 s; many processes were waiting for the kernel's mount lock. Nor would it hurry the program, which must run to stop. |
| Have the replay's job tick every 50 ms, as the scenario format says, so that it earns nothing while it waits for a core | It would change a failing test. |
| **Ask and stop earlier, by twice the worst delay that the pilot has lately seen, up to a quarter of the interval** | A prompt machine pays nothing, and a starved one saves up to a third more often. It is a margin, not a proof. |

Waiting for two copies makes every save as slow as the slower cache. So a cache that is late by a patience is passed over (`d8a8dd7`), and one that has failed is not
waited for. On a starved machine it still shows: in three nights run side by side with the old code, with sleepers 0.3 s late, slot time spent saving, restarting and uploading rose from 16,200 to 20,900
slot-seconds, and the nights took 798 s in all against 777. Those runs had the far copies below too.

### Storing the loaded save again

A resumed attempt first stored what it had loaded as its own first save. A starved night then lost 2.2 intervals: attempt 1 had been replaced but ran on and saved,
attempt 2 stored its old save and was lost, and attempt 3 preferred attempt 2's number. We had thought of that case and judged it too rare; it came within three nights.
The copy now keeps its number (`e1c2ba0`). Ordering saves by run time would also do, but machines differ in speed, and older pilots' serials could not be compared.

## When a whole region goes

In eight nights of `faults` (6101 to 6108), 117 of 2,569 interruptions and moves cost more than a save, all excused, and 590 slot-seconds in all. The guess was that most followed
a region's outage, and that waiting for it would do. Sorted by the fault before them, 116 of 118 followed a region's *rollback*, which no waiting helps. They put
the mean work redone above one interval in five of the eight nights.

| Option | Result |
|---|---|
| Wait for the region, in the queue or on the pilot | The pilot now waits five leases. More would help 2 cases of 118. |
| A copy on notice | Not built: a rollback gives none. |
| A copy in another region | Not built: it would use that region's way in, which is what limits the night. |
| The pilot sends a copy to a store | Not built: it knows neither the link's rate nor how many share it, pays a request for each save, and is gone when its job waits in the queue. |
| **The cache sends batches to a store, within 3% of the way out** (`672033b`) | Below. |

Seeds 6101 to 6104, with and without, all eight at once on a saturated machine:

| | Without | With |
|---|---|---|
| Work lost by jobs that lost over a save to a rollback, slot-seconds | 348 | 85 |
| Intervals redone by an interrupted job, each night's mean | 1.09, 1.32, 1.43, 1.36 | 0.49, 0.94, 0.53, 0.39 |
| Bytes out of regions; into them, MB | 236; 573 | 254; 523 |
| Finish, s | 239, 206, 207, 189 | 213, 193, 197, 198 |

The finish times are within the noise of such runs. Seeds 6105 to 6108 were cut off at five minutes in both variants, on a machine that was busier still. In the 0.94 night a store was wiped 3 s before the
region's rollback. No other share than 3% was tried.

Seeds 6105, 6107 and 6108 then compared the code before `5b777b6` with `e1c2ba0`, six at once. Losses of over a save fell from 46 to 15, and from 305 slot-seconds to 19; the nights' means
from 1.51, 2.12 and 0.93 intervals to 0.40, 0.46 and 0.49. The nights took 495 and 458 s in all, but the scheduler had changed too.

A job earns its copy from nothing, in equal parts of the allowance. Sending whichever save is worth most would keep the allowance full of 100 MB states that protect a few
jobs once each, where this way a night of such jobs sends nothing.

## Two lists of failed servers

`pulse` and `shun` both put failed servers last until `/healthz` answers, and were left apart. `shun` probes in the background until it is closed, because reads must return to
a file's owner soon. `pulse` probes only when it is asked for an order, because it also serves the Go client, and origins' calls to archives that are not ours to probe.

## The figures, measured again

The real-time replay, on a machine that was saturated a fifth of the time, kept its medians: nothing lost with notice and running again after 1.05 s; 142 and 155 s lost without, and bound again after 30 and 45 s.
Its slowest restart took 4.7 s. To tell load from a regression, a shorter copy with only its seven notices was run on the old and the new code at once: 1.00 s (0.87 to 1.09) and 0.99 s (0.88 to 1.11).

`reclaim-wave` at half size ran twice on seeds 2 and 3, with no try used and no loss over a save. Retries added 0 and 0.13% to origin bytes with the far copies just written, and 0 and 3.8% on `e1c2ba0`,
after three changes to the scheduler. Four jobs made all of the 3.8%, so two runs cannot tell a regression from chance. Neither run had a quiet machine: jobs spent 1.3 and 1.5% of their time
saving or stopped, against 0.3% on a quiet one before saves waited for two copies.

## What the margin costs

Timed in turn with the second release, on a host short of CPUs, `44c70ed` took 202, 209 and 193 s for a half-size `night` against 193, 181 and 176. In the two slow runs programs took a second to start.
I guessed at a loop, in which lateness brings more saves and those more lateness, and `82f6a7b` took no margin until the pilot was an eighth of an interval late. On smaller nights, with room, it took 123, 135 and 127 s
against 141, 140 and 142. That does not test the guess, since a prompt machine takes little margin either way. The independent check then counted three overruns on it, so it was reverted: the promise comes first.

Slow starts were not the margin's doing; see [cells](cells.md).

## Looking at every save, not every reclaim

An overrun needs a reclaim to fall in the moment when a job is too far ahead. The two half-size nights that had shown three gave 0 of 1,547 when run again, and five starved `faults` nights of the old code 0 of 2,610.
So those three remain unexplained. A temporary probe in the replay instead printed the work between each two saves, or a save and a death: some 50 times more samples. Others printed how late the keeper was,
and when each save was asked for. The nights were `faults` 701 to 736, five or six at once on 11 to 14 cores, with an interval of 0.6 s.

| Cause of a stretch over 1.25 intervals | How it was known | Now |
|---|---|---|
| Two starts killed by the signal doubled the interval. A Go program looks ready before it is. | 31 of the old code's 204 were in such attempts. | It doubles only after 30 s of such runs, or an exit 0. |
| The pilot was killed, and the keeper with it. A namespace's processes die only when its first has fully exited. | Programs ran on for 2.8 s after a `kill`, one for 3.4 intervals. | The keeper outlives the pilot, holds on, and kills them itself. |
| The keeper stopped programs from its first thread, which has their low priority. | By reading. | Another thread does. |
| A process's `SIGSTOP` waits for one thread, which may be in a disk wait. | By a test. | Each thread gets its own. |
| A notice lifted the limit. | By reading. | The pace goes on, and a program that has not answered is killed. |
| The replay's job earned work between a `SIGSTOP` and its next turn on a core. | 16 of 38,406, against 1 of 40,284 with ticks. | The test was changed. |
| The replay's job worked on for up to 1.2 s after the signal, which Go passes through two threads. | 11 of 81,400, against 0 of 81,380 once it stopped at the signal. Three of the 11 were killed pilots. | The test was changed. |

The last two are changes to a test's workload that followed failures and remove some, so they are no credit to the product. Both were reviewed independently. A starved job now earns about a tenth less a second,
so loaded nights take longer than before and a late stop counts as less. The fair comparison uses the **old** job for both, side by side on seeds 725 to 727:

| | `f95bdc0` | `3b59ced` |
|---|---|---|
| Stretches between saves | 93,291 | 94,344 |
| Over one interval; over 1.25 | 1,670; 204 | 346; 38 |
| Interruptions and moves; those over one save | 1,869; 0 | 1,839; 0 |
| The keeper's lateness at the median and p99, ms | 9, 426 | 5, 446 |

The checker counted three overruns along the way (seeds 712 to 714, before the keeper outlived the pilot). One was a program that started after its pilot's death, and found no state. In two the checker took work done by an attempt
after it had been replaced for lost work, and it was corrected.

With the new job, `3b59ced` had no overrun in 9,796 interruptions and moves of twelve starved nights, once the corrected checker had cleared two more of that kind. But 5 of 451,352 stretches were still over 1.25 intervals, the
worst 1.40. Those traced in earlier runs were slow answers, and two of these five came with a keeper 0.75 s late.

`4665971` had none in 2,900. But a starved replay run for other work, on code with most of these fixes, had a real one: a move lost 0.80 s, or 1.33 intervals. Its record cannot tell a late keeper from a slow answer.

Killing a program that is slow to answer a notice has a price on a starved machine: a move lost 0.02 to 0.04 s on average, against 0.001 before.
That price was a mistake, and probably the overrun above. The independent check found one more on `a0d116f`, again in a move, and that 498 of 6,994 moves had lost over 0.1 s. Three nights run side by side gave 5 of 1,126 before `3d88c97`
and 73 of 1,335 with it. A move has no machine to get off, so killing gains nothing there. `c992426` lets a moved program go on saving until the move's own deadline.

### What cannot be had by construction

Two assumptions remain: that the program answers its signal, and that the kernel wakes the keeper within the margin. So the margin stays.

| Option | Result |
|---|---|
| A timer in the kernel that stops the program | None found. POSIX timers signal only their own process and do not survive `exec`, a `timerfd` sends no signal, and `perf_event` counts only CPU time and is often forbidden. |
| A time slice of 0.1 ms for the keeper | 153 against 155 ms late at p99. Dropped. |
| A higher priority for the keeper's thread | Kept, for a program that crowds out its own keeper. It did nothing for the replays' tail, probably because the kernel shares the CPU by session, and the two have one. |
| A session of its own for each program | Not built: an unprivileged pilot may lower only ten sessions a second, over the whole machine. |
| The pilot as a second stopper | Not built: it lowers the odds and proves nothing. |
| Stop a program that owes an answer | It could then never save. It is done only after a notice, where the price is one save. |
| Ask earlier for a slow answerer | Not built: a steady delay cancels out, since each save holds that much more. |

What went wrong: the keeper first outlived the pilot from its start. One that was still building its cell then made folders under the next pilot, which exited, in three of ten nights. It now changes over once the cell is built.
It also learned of the death only from its socket, which a child of the pilot's, stopped between `fork` and `exec`, held open: seed 734 left two jobs alive. It now gets a signal too.
The first test of the per-thread stop passed on the old code, because a `SIGCHLD` woke the other thread. And three half-size nights at once used up the machine's process ids; those runs were discarded.

## The exact rules in release 0.7

### Saving

A save goes to the two caches of the region that the job hashes to, and counts as stored when both have it. Above 256 KiB, only the files
that a cache lacks are sent.

| | |
|---|---|
| A cache fails, or takes twice as long as the other and 3 s more | The next of the job's four takes its place. It is not waited for again until it has answered. |
| Only one cache can take the save | One copy has to do. |
| No cache takes it: they are away or full, or it is over an eighth of their `--size` | It goes to two central stores, across the region's link. |
| No store takes it either | The program stops at the interval's end. After 5 minutes it goes on unsaved, and each new save is tried. |
| It is also over a twentieth of a store | It borrows free room there. Such saves take at most half of what outputs could take before the store's last tenth, and a job's first one half of what is left of that. |
| It fits on no store that way either | The program goes on unsaved at once. |

While a job goes on unsaved, `tess status` counts it, and `tess why TASK.JOB` gives the servers' reasons. Its next attempt is placed as a job that cannot save.
If that would keep it off reclaimable machines, and a steady one has time for it, it leaves as soon as a save proves too large, once and at no cost in tries. Otherwise the scheduler does not move it.

### Resuming

A resumed job asks every cache of each region where it ran, and then every central store. It takes the newest save that verifies: the other copy, a store's,
an older save, or none. It then stores that save again where it now is, under the same number.

| Of the job's four caches, if they may have a newer save | It waits for up to |
|---|---|
| One is unheard, and another that should have a copy has answered | 9 s |
| Two are unheard, or a region's only one, or the others lack a save that the job's pilot has reported, or have only a bad copy of it | As long as the work at stake took, less the time of its attempts since the last save, and at least 5 minutes |

Any other cache or store that is unheard is waited for 5 minutes if a reported save is missing, and 9 s if the last attempt has no save at all. A refusal counts as silence, and so does a save that is listed and does not arrive.
A cache that returns at a new address, or joins the region meanwhile, is asked too.

A machine that cannot unpack the save gives the job back, at no cost in tries. So does one that for 5 minutes cannot reach a server which may have a missing save and which the leader hears.
The job then tries other machines. After three such attempts with no save between, the next waits as the table says and takes what it finds.

### When servers change

| | |
|---|---|
| A cache or store is drained | It hands its jobs' last saves and its parts to two stores that stay. A cache gives what they refuse to its region's other caches. Those of jobs that have ended are dropped. `tess grid --check` fails until it has, and names a job that holds it up. |
| One restarts, returns, is added, is removed or has been silent for two leases | Within a second or two, each of the region's other caches, or each other store, sees to it that a second server has all of its own saves and parts. `tess grid --check` fails from the moment that it stops until they have, or until the saves that it may have held are replaced or gone. It names a job for which there is no room. |

What a server finds on its disk at a start counts as a copy only once it has been read through, since a power cut may have torn it.
So they can be replaced one at a time. Drain a region's only cache before its disk goes.

### The copy outside the region

A region can lose all its caches' disks at once, or never come back. So caches send copies of saves to a store, within **3% of the region's
way out**. The link's rate is the region's `link` in `grid.yaml`, or else is taken to be 100 Mb/s.

Every 15 s, each cache divides its part of that allowance equally among the jobs that have saved since their last copy. A job's newest save goes
once the job has earned its size. For 20,000 jobs behind 10 Gb/s, that works out as:

| State | Is copied |
|---|---|
| Up to 500 kB | At every save, within 5 minutes |
| 5 MB | Every 45 minutes |
| 100 MB | After 15 hours, so an ordinary job sends nothing |

There is one such copy, and no job waits for it.

### Room

| | Cache | Store: spare copies | Store: what no cache keeps |
|---|---|---|---|
| Checkpoints may take | A quarter of `--size`, from which blocks are evicted | A hundredth of its space | A tenth of its space, and parts a twentieth |
| When that is full | Saves that a later attempt has outdone go, and those of jobs that have ended. Those older than an hour are handed to the stores, and then go. Meanwhile new jobs save to the stores. | The oldest go. | Those of jobs that have ended go. If that is not enough, new ones are refused. |

A store's share is beside its `--size`, and it takes no more once it is 90% full. A server that starts keeps all that it finds, however full it is. A save goes when its job commits, or after twice `max_wait` and a day.
A server that is full or draining asks the leader, at most once a lease, which of its jobs have failed or been cancelled or removed. Saves of tasks that a restored backup does not know stay until they expire.

Each keeps the newest save of a job's last three attempts, for at most 250,000 jobs. `tess_checkpoint_bytes` is what each holds.

### A program is never more than one interval ahead

A save is asked for a sixteenth of the interval early (19 s at the default). If it is not stored by the interval's end, every thread of
the program gets `SIGSTOP`, and `SIGCONT` once it is. The sandbox does the stopping, at a higher priority than the program, so this holds however late the
pilot is. On a machine that has lately woken sleepers late, both come earlier by a margin of twice the worst delay, up to a quarter of the interval.

Time stopped does not count against `--time`. After a stop of a second or more the program's own timers may have fired, so it starts again from the save
that it waited for, at no cost in tries, or after a notice is given up. A state that takes longer than that sixteenth to send makes the program wait for the rest at every save; a longer `--save-every` avoids it.
If a `--save-signal` program has answered its first signal late and then had to start again, the time up to that answer counts as its start from then on, and not towards the interval.
If it has twice had to start again at its first save, it is started once more and signalled at once, only to time that answer. Nothing of that run is kept.

A notice does not lift the limit. The program has until the interval's end to save and exit, or a sixteenth of the interval and the margin from the notice if that is later.
It is then killed, however long the notice is, and resumes from its last save. A job that the scheduler moves has a minute in which to save.

| A program can still get further ahead | By |
|---|---|
| It works on for longer than that sixteenth between a periodic signal and its save. | The excess, since it cannot answer while stopped. At two intervals past its last save `tess why` says so, and the scheduler does not move it. |
| A notice comes in the interval's last sixteenth, and it does not save in time. | Up to a sixteenth. |
| It is moved, and does not save within that minute. | Up to a minute. |
| It works in one thread while another waits on a stalled `--stream` read. | That work. |
| The kernel wakes the sandbox later than the margin allows for. | What the program does meanwhile, at a lower priority.  |
| Seven saves in a row are lost to held-up `--stream` reads. | All it does until one is kept. `tess why` says so. |
| No cache or store has taken its saves for 5 minutes, or they are too large for any. | All it does until one takes a save again. `tess why` says so. |

### Steps wait for their saves

A step starts while the one before is being saved. If that save is not stored within 7.5 s, the program is stopped in the same way, and no further step starts, until it is.
A step or merge that was stopped for a second or more starts again, at no cost in tries, since its own timers have run on.
So a reclaim costs at most one step and 7.5 s. When no cache or store takes saves, the job goes on unsaved after 5 minutes.

### When a program does not save

Until a program takes the signal, for up to 30 s, it counts as starting: it is sent none except on notice, and its interval has not begun.

| The program | Result |
|---|---|
| ends after `SIGTERM` other than with 85 and a changed `PATH`, even with 0 | Nothing since its last save is kept. It runs again, since the signal may have crossed its start or its end. |
| does so with 0, or again after 30 s of such runs | The same, with twice the interval until it has saved. |
| does so 3 times in a row with an interval of 30 s or more, or runs on for an interval and 30 s first | The attempt fails, unless the signal was a notice. |
| is killed by its `--save-signal` | As if it had ended without saving. |
| exits 85 unasked, with `PATH` missing or unchanged | The attempt fails. |
| rewrites `PATH` in place on its `--save-signal` | No save is taken: it might be torn. |

### What a program must do

Give `--checkpoint PATH`, a file or folder. When the program gets `SIGTERM`, have it write its state there and exit 85; when it starts, have it read `PATH` if that exists.
Each start is in a clean directory with the sent files and the last saved `PATH`, so **everything that must survive goes in `PATH`**, partial outputs included.
`PATH` comes back as it was left, with its empty folders, links, modes and dates, and with what its links lead to in the working directory.
A pipe, a socket or a link to something outside that directory fails the attempt.

- **Save within 19 s** of the signal (a sixteenth of `--save-every`), or lengthen `--save-every`. A program is paused while its save is overdue at the caches, and starts again from that save if this lasts a second. One that is still working at the interval's end after a notice is killed.
- **Set up the handler within 30 s** of starting. `sigwait` and `signalfd` do as well.
- **Always exit 85 after `SIGTERM`.** After any other exit, even 0, nothing since the last save is kept. A program that keeps doing that fails.
- **With `--save-signal`, rename.** A file that is rewritten in place is not saved.

With `--save-signal`, `PATH` must be one file. The logs are saved a moment after the rename, so a resumed job's log may repeat lines,
and lacks any that were then still in a buffer of the program's or of a filter's. With exit 85 they match exactly.
`tess logs` and `tess get` say when logs go on from such a save, and the manifest marks them. Write results to a file.

A program without `--checkpoint` gets no signal on notice. It may still finish, and is killed shortly before the machine goes.

### Leaving

Every reason to go becomes one event: leave by time T.

| Reason | T |
|---|---|
| `SIGTERM` | `--notice` (30 s) from now |
| `SIGINT` | 2 s from now |
| `--lifetime`, or `SLURM_JOB_END_TIME` | That time. Notice is given `--notice` before it, and the matchmaker binds only jobs that can finish or save by then. Without `--time` that goes by the job's estimate or its task's finished jobs, and a pilot with at least half the time of the longest-lived one takes any job. |
| `--cloud aws` | The time in IMDSv2's `spot/instance-action`, or 2 s from now for a hibernation |
| `--cloud gcp` | 29 s after `instance/preempted` turns true |
| `--cloud azure` | `NotBefore` of this machine's earliest `Preempt`, `Terminate`, `Reboot` or `Redeploy` event, once that is under 2 minutes away |
| No work for `--idle-exit` (10 min) | At once. The first wait is longer by the time that the pilot took to join, up to a lease. |
| A factory's pilot is dismissed | Once its jobs have moved |

Cloud watchers are off unless named, and `--cloud-address` replaces the vendor's address. They have been tested only against mocks.

From the notice on, the pilot takes no work. Jobs that wait for data are handed back at once. A `--checkpoint` program gets its save signal, and
is handed back as soon as its save is on the caches. Steps get no signal, and those that have finished are saved. Others may run for half of the notice, or until 5 s before T if that is
longer. None of this costs a try. A batch system may signal all the pilot's processes at once, as Slurm does. That signal is kept from the programs.
A `--checkpoint` program gets one `SIGTERM` from the pilot instead, and its save is kept. Any other run ends there. The pilot exits 0 when it has nothing left, at T at the latest.
