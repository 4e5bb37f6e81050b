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
