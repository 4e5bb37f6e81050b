# The CPU of a replayed night, and its gap from the model

The aim was 0.8 of release 0.5's CPU. **It is missed: a night takes 1.5 times as much,** down from 1.8 at `c25c5c1c`.

## Where it went

`perf record -g` followed two replays of `night 2 --scale 0.12` side by side for 70 s, warming included, on an overloaded machine. These are thousands of samples.

| | Pilots | Supervisors | Jobs | Caches | Matchmakers | Origins | Stores and relays |
|---|---|---|---|---|---|---|---|
| Release 0.5 | 7.7 | 3.0 | 2.4 | 14.2 | 9.1 | 4.8 | 2.6 |
| `c25c5c1c`, with the first and last changes below | 20.9 | 8.5 | 5.9 | 12.9 | 11.9 | 4.8 | 4.0 |

The guess was chatter between servers. It is mostly two checks: inputs are read again before each save leaves the machine (7.1), and programs are traced (most of the 9.0 that supervisors and jobs gained). Both stay.

| Change | What it took before |
|---|---|
| Ask the kernel about one socket, and do not read `/proc/net/tcp` | 27% of pilots' samples in a divisible night, while another replay held thousands of sockets |
| Reuse the buffer that reads inputs again | In a loop by itself, 0.42 s for 0.94 GB in memory, against 0.29. The collector was 12% of pilots' samples. |
| Measure a run less often as it ages | 6% of pilots' samples |

Mapping the inputs took as long as before in memory, and a third less than a reused buffer from a disk's page cache. It was not built, since a failing disk would then raise a signal.
These changes were not replayed one by one, nor apart from those to the start of programs.

## Final runs

`--scale 0.12 --length 0.75 --data 0.5`. Each seed's six replays ran at once on 32 cores, which were saturated for 19 to 55% of the time. A cell has the finish over the bound, and the grid's CPU seconds.

| | `4ed06dec` | Its model, `--as-replayed` | `c25c5c1c` | 0.6 | 0.5 |
|---|---|---|---|---|---|
| `reclaim-wave` 18201 | 1.20; 573 | 1.07 | 1.20; 708 | 1.44; 666 | 1.17; 387 |
| 18202 | 1.54; 541 | 1.54 | 1.72; 654 | Unfinished at 185 s; 601 | 1.56; 353 |
| 18203 | Cut off | | Cut off | Cut off | 1.48; 354 |
| `night --divisible 0.7` 18201 | 1.37; 731 | 1.29 | 1.53; 859 | | |
| 18202 | 1.29; 670 | 1.26 | 1.27; 803 | | |
| 18203 | 1.19; 642 | 1.05 | 1.17; 737 | | |

The batch's time ran out before three waves had reported, so they were probably no faster than release 0.5's.

A replay ends 0 to 0.14 later than its model. Stalls and overhead took 900 to 1,800 slot-seconds, of about 13,000 of work, which is enough to explain that.
The three nights of 500 slots [beside the peer](peer-night.md) took 1.44, 1.75 and 1.49; the model gives 1.40 and 1.69 for the first two. So most of the distance to the bound is not the processes' cost.

Two earlier batches gave nothing. Each ran eight replays of 250 slots at once, and in the second, warming alone took up to 176 s.
