# A new leader over half a million jobs

## The problem

A new leader should be at full rate, 10,000 commits a second, within 10 s of the old one's death. With 500,000 running jobs its backlog outlasted 30 s ([a million pilots](million-pilots.md)).

The least that it needs is an election (0.4 s), a record for each running job (about 3 s of CPU, which can be shared out), and then 25,000 commits a second until the backlog is gone. That is about 4 s in all.
Telling the scheduler of every running job can follow.

## What the profiles showed

They were taken with 80,000 pilots on a very busy machine, so times are high and vary by a fifth or more.

- Before it answered any call, one goroutine decoded every running job under the queue's lock, and the loop then put each into three maps.
- A commit took 40 µs of the loop, spread over dozens of functions that each miss the CPU's caches. Reading waiting jobs from the database was 15%.
- Running jobs were read in the order in which their pilots spoke, at 26 µs each, while the loop waited.

A small program read a million records at random. These are nanoseconds of CPU for each, in two runs.

| | Small pages | Huge pages |
|---|---|---|
| Each read depends on the last | 457, 512 | 208, 224 |
| Independent reads | 26, 36 | 10, 10 |
| Look-ups in a Go map by attempt, dependent | 518, 657 | 324, 331 |
| The same, independent | 346, 369 | 192, 206 |

## What was changed

| Change | Alone |
|---|---|
| Running jobs are decoded outside the queue's lock, on several cores. | 1.3 s of CPU for 500,000 is shared out. |
| Their records and the three maps are built side by side. | The loop's own CPU for 500,000 fell from 1.8 to 0.5 s. |
| Their inputs are then read in the background, in the order of their keys. | About 10 µs each instead of 26, and the loop does not wait. |
| The loop fetches the records of 32 events at a time, a pointer at a time (`platform/prefetch`). | 652 ns became 151 in that package's benchmark. In the leader's profile the gain was lost in the noise. |
| The waiting jobs that the scheduler will ask for next are read beside the loop. | Reading fell from about 12% of the loop to 5%. |
| Renewals that have piled up wait until a turn has matched, and get at most 8 ms. | Not separated. |
| From 50,000 running jobs, the leader's heap moves to huge pages. | Only as in the table above. An earlier trial showed no gain, on saturated cores. |
| From the same size it starts each collection itself, with Go's limit three times as far, so that the loop is not made to mark. | Not separated. The heap may grow further during a collection, most of all on a starved machine. |

## The result

`tessbench control --pilots 500000 --queued 5000000 --relays 1 --connections 1000 --duration 2s --failover` ran on a quiet machine of 32 cores, three times for each commit in turn.
The host was busiest in the first run of each.

| Seconds from the kill | 22ab6833 | e196230a |
|---|---|---|
| Commits resume | 2.2, 2.2, 2.1 | 3.3, 3.1, 2.7 |
| Bindings resume | 3.6, 3.6, 2.9 | 4.9, 4.2, 3.7 |
| Under 1,000 slots stand empty | 13.4, 9.9, 9.9 | over 30 in each |
| Every pilot is known | 17.0, 14.3, 14.5 | not reported |

So the median just meets the aim, and the worst run misses it. To save time, five of the runs were cut short before a lease had passed. The last run of 22ab6833 was whole, and lost no lease.
Its new leader reached 6.0 GB, where the first had 4.9. Once the backlog is gone the benchmark lowers its rate, so the last row is partly at 4,200 commits a second.

Before the kill, in measurements of only 2 s, the same runs gave 19,200, 26,400 and 28,000 commits a second, against 22,200, 23,300 and 17,600.
A match's median was 14, 10 and 11 ms against 128, 60 and 62, and its p99 was 45, 36 and 62 ms against 283, 107 and 86. The leader used 7.5 cores, against 4.3, 4.5 and 7.5.

## What bounds it

While the backlog drained, seconds of about 20,000 commits alternated with seconds of 6,000. The likely cause is collections, since the heap grows tenfold and every pilot's request is decoded at once.
No profile was taken at this size. The window also starts empty, and takes 512 jobs a turn.

## What failed

I expected look-ups in Go's maps to overlap in a short loop, as plain reads do. They hardly do, so the passes that only looked attempts up were removed, and a pilot with a few attempts has its own list searched instead.
A flat table that can be prefetched might save a tenth of the loop. It was not built.
