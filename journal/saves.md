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
