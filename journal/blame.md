# Whose fault an unexplained error is

## The problem

Any error that the pilot had not classed was a system fault, and three of those in a row rested the pilot. A task of 100 jobs whose `--checkpoint` lay
under a sent file met one on every machine, so it rested them all for minutes, and another user's `true` waited with them. Names of over 255 bytes and a
`--stream` reader's timeout did the same.

## Options

| | Against it |
|---|---|
| Class those three errors as the job's | The next unforeseen one does the same. Done as well, since the user then gets the cause at the first attempt. |
| Make every unclassed error the job's | A fault of ours would cost tries, and a broken machine would fail a queue's worth of jobs. |
| Have the pilot run a job of its own after each such error | It shows only that `true` runs, and a broken image or mount would pass. Not built. |
| Blame the machine if any job of the same task has succeeded | A task with one good job and 99 bad ones rests every pilot again. Not built. |
| **Let the leader weigh attempts against each other** | Chosen. |

## Choice

A report says what the pilot knows: its disk said so (`ENOSPC`, `EIO`), a cache or store failed, or it has no idea. A pilot gets a strike for the first, for a fault of
one user's job after another's, and for a job that failed on it and then succeeded elsewhere. After five faults with no save between, the leader logs a job's next
unexplained one as an ordinary failure, so tries, `its first 5 jobs all failed alike` and the hold follow with no new command in the log.

The disk's word had to stay direct evidence. Without any rest, a grid's only pilot with a full disk would run one user's job through its 500 losses in seconds.

A reader's timeout is unexplained too: the cache may be slow, or the program too impatient for any cache. Counting them alone would fail jobs during an origin's outage,
one timeout after another. So the pilot finishes the abandoned read before it reports, and each attempt then stands for one stall that has ended.

With the mistyped task running, the other user's job took 0.0 to 0.1 s in seven probes over two minutes, no pilot rested, and the task was held with its reason.

## What is left

A broken machine that serves one user, with no disk error, is not rested until one of its jobs has succeeded elsewhere. Each job visits it once, at no cost in tries.
Two users who make unexplained mistakes at once can still rest a pilot, until their tasks are held.
