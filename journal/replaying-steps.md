# Replaying steps

Steps last about a second in a replay, fifteen times less than jobs did. The instrument had to judge them, and to keep up.

## Scenarios

A link took 3.5 nights to fill its region's caches at every scale, against 11 in reality. Caches and distinct data are now 3.2 times larger and the bytes read
are the same; `night` gives 11.2 at scales 0.1, 1 and 10. `faults`, `storm` and `small-caches` keep the old sizes. So does `ordeal`, which only gained a wave.
`--divisible` is drawn last, from a stream of its own, and changes nothing but `slices`. So a night at 0 and at 0.7 is the same night.

## What the checker sees

The result's hash alone proves that the committed merge had each step once and in order, but not which step was wrong, and nothing of merges that lost.
So each step's output names its step and attempt, and the merge reports the list. The merge never sorts or filters; that would hide the fault.

A step must know its input's number, since a job may read two files of one name. It takes that from the folder in which tess shows the file, and a wrong one gives a wrong hash.
Telling a run's piece from its step and attempt number was considered. That is ambiguous between a whole attempt's stale merge and the merge of pieces, so programs get `TESS_PIECE`.

P6 needed no second rule. With a job's steps laid end to end, an attempt has a position where it resumed and one that it reached, as a job that checkpoints has.
The old judgement then applies to each piece's attempts, with the longest step for the interval.

Before the scheduler cut anything, a scratch pilot gave up steps at random. One `faults` and one `storm` then had 4,400 pieces, 71 of them run again, and no violation.

## Where the time went

All on 32 otherwise idle virtual cores of an AMD EPYC, 1,000 slots, three runs each. "One-second jobs commit 67 a second at 0.4 CPU-seconds" had three causes.

**Saves, which were the replay's doing.** A night shrunk to one-second jobs still saves 15 times a job: 15,000 saves a second. In a profile of `short-jobs` that work is spread
over keeper, program, pilot, cache and proxy, and none has a quarter. Steps save once each, so this is not their cost, and it was left.

**Starting the program.** `short-steps`, in the best ten seconds:

| | Steps a second | Pilots' and programs' CPU a step | Machine idle |
|---|---|---|---|
| First version (`f7e123b`) | 955 (946 to 961) | 21.6 ms | 31% |
| Hash through 32 kB, catch no signals in a step, no poller, one C heap (`d3f8925`) | 987 (984 to 990) | 18.5 ms | 39% |

Those four went in together and were not timed apart. The slots allow 1,000. Caches add 3.5 ms, matchmakers 1.6, relays 1.1 and the replay 2.
About two fifths of all that is the start and exit of Go's runtime in a binary of 90 MB: 419 page faults, against 153 for an empty Go program and 50 for `true`.
A separate small program would save much of it, but `tessbench` would no longer be one file. Not built.
The first 8 s of those runs were stalled behind 1,000 new sandboxes and 7.7 GB of inputs, so over all 40 s the rate was about 740.

**New sandboxes.** A step reuses its attempt's; a slot that passes to another user needs a new one. With one-second jobs of 40 users that do not save, the machine ran
**137 jobs a second** (134 to 148), with a third of its cores idle. `pivot_root` visits all 18,000 threads, in 5 ms, under the lock that all mounts need; see [cells](cells.md).

| Option | Result |
|---|---|
| `open_tree` with `OPEN_TREE_NAMESPACE`, and `setns` on the thread that starts programs | Built and timed at 137, the same. This kernel refuses the flag, and the fallback had run. One `strace` beforehand would have shown that. Dropped. |
| The same with a second `exec`, so that all the keeper's threads move | Not built: the loader would run with the keeper's capabilities, in a tree that holds the user's software. |
| Reuse a sandbox across users, with new user and IPC namespaces for each run | Not built: a program can pass a descriptor of its folder to another of its user's, and read the next tenant's files. |
| Clone sandboxes from one that has pivoted | Not built: its `/proc` stays under each clone's. |
| **The scheduler leaves a slot with its user while that is about fair** | Reuse rose from 12% to 88% of attempts on 32 slots. See below. |

With that rule the second half of a 20 s run had 427, 234 and 681 jobs a second, against 123, 68 and 133 without, in turn. The host withheld many cores in the first two pairs. In the third the rate was 710 to 770 by
the end, and a job cost pilots 15 ms where it had cost 114. In virtual time `night --divisible 0.7` took 1.244 times its bound against 1.240, in medians of 12 seeds, and 1.61 against 1.51 at worst; on five other seeds the medians differed by 0.11.

The limit of about 140 new sandboxes a second on one machine remains. A replayed night with more changes of user than that measures the kernel's lock.

## Pieces in the control plane

A deep queue gives the scheduler no reason to cut, so `tessbench control --piece-steps` has pilots give up steps unasked. That is the dearest case: each piece is a bind, a trim and a report in the log,
and makes another wait, which the dispatcher must read back.

| Share of the dispatcher's loop | Cause | Change |
|---|---|---|
| 18 to 27% | Each binding read its job, only to count its steps. | The scheduler's binding has the count. |
| 26% | Each piece that came to wait read its job. | Read on other cores, at first while the loop waited, then while it is still in its last turn. |
| After an election | Each running job is read. | Those of a turn are read on other cores. |

These are shares of profiles on a busy machine; the rates there varied too much to time each change by itself.
What is left of the loop is three fifths the scheduler's, with no peak. Reading a job costs some 100 µs, a third of it in page faults while the heap first grows.

With 250,000 pilots on 32 idle cores, pieces ended at 11,700 a second before the last two changes, in the one run of three that the host did not disturb.
After them it was 18,900, 10,600 and 17,500, in runs of 5 s. **That misses the aim of 20,000.** A collection of the leader's heap may explain the slow run; that was not looked into.
No job committed in any of those runs, since the rest of a trimmed job waited behind jobs not yet begun. So they time pieces and no merges.

## Parts that were not lost

In `storm` with each step's output as large as its job's, 128 finished pieces ran again, most of them long after the last fault. Half of the merges ran outside their parts' region and pulled them over full links.
The wait for a silent cache counted from the merge's start, so one that stalled twice while sending was given up. It now starts again at each sign of life. The same folder then had 10.
The night did not shorten, at 2.6 times its bound: what costs that is where the merges run.
