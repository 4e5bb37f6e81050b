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

## The exact rules in release 0.7

### Outages

| | The pilot |
|---|---|
| A reply is lost, late or repeated | Sends its whole state again, as in every request. Nothing runs twice. |
| A relay refuses, or has lost the leader | Moves to the next, at once the first time. |
| A relay freezes | Moves when it has ignored pings for 6 s or an answer is a sixth of a lease overdue. That allowance doubles with each late answer, so overload breeds no storm. |
| No leader, or no relay | Keeps computing, holds its results, and takes work from its region's stock. With no job it leaves after `--idle-exit`, as ever. If all its jobs have failed or wait for data, it waits as long again as the oldest had run, up to an hour, and at least `--idle-exit` and a lease. With a result it waits for 240 leases (four hours) after it last computed. After that, or after 480 leases in any case (or `--idle-exit` if longer), it drops what it holds and exits 1. With `--idle-exit 0` it waits for ever. |
| The stores are away or full | Holds finished outputs on its disk, and offers their cores again. |
| No store answers it for about a lease, or its uploads keep breaking for that long | Takes no work until one does. A store with no partner or a failing disk does not count while two others are silent. Its finished jobs, and those that wait for sent files or software, may run again elsewhere. |
| A write to its disk is out for a lease, and at least 10 s | Takes no work until that returns. All its jobs may run again elsewhere. |
| A `--mount` or a CVMFS repository is silent for a lease, and at least 30 s, before a program starts | Hands the job back at no cost in tries, and later ones that need it at once. A program that is running already is held only to its `--time`. |
| Its site's token is revoked or expires | Kills its jobs and exits 1. |
