# Where an origin breaks

An origin's callers are caches and not pilots, so a stampede reaches it only as each cache's window of runs, and one request for each file that is being got ready.
The brief has 40 sites. With 8 regions of 4 caches that is 32 callers, each of which can await 4,096 files. The runs are those of [the cache's limits](limits-cache.md), with the same caveats.

| Load | Result |
|---|---|
| One region's 16,000 pilots on 64 hot files | 0.15 to 0.19 GB, under 160 open files and 16 threads. The cache absorbs the crowd. |
| One region on 20,000 unhashed files of 4 KiB | 0.34 GB, 313 open files, 80 threads, and 19.5 s of CPU, which is 1.2 ms for each file that was read |
| 16 regions (half of the brief's callers) with 8,000 pilots on 4,000 unhashed files, and the origin killed at the peak | All reads end. Before: 0.61 GB and 1,464 open files. After: 0.25 GB and 559, in a run that was slower for want of cores |
| The same with no kill, and a limit of 1,024 open files | All reads end, with at most 346 open |
| 64 regions (twice the brief's callers) with 6,400 pilots on 2,000 unhashed files, and the origin killed at the peak | All reads end in 6 s. 0.34 GB, 1,569 open files, 65 threads and 11 s of CPU |

Load alone did not break an origin in these runs, which reach twice the brief's callers, and not its rate of bytes. No byte was wrong, and a cold read afterwards took under 0.1 s.
Each request that waited for its file held a buffer of 280 kB. It now takes one with its first block.

## What does break it

An origin gives way when its archive is slow, since what waits then piles up.

| Fault | What gave way | Now |
|---|---|---|
| A hung mount, with 3,000 files awaited | All 2,048 turns, for all users. With 12,000 files, Go's 10,000 threads and 20,000 open files | [At most 4,096 threads, shared by path](bugs/6904-hung-mount.md) |
| Files that hang in their middle | The cache's whole window | [Only those files wait](bugs/6901-hung-stripe.md) |
| Answers that break or are lost | Endless rereading, or six minutes | [Continued, or asked for again after 10 s](bugs/6902-6903-broken-and-lost-answers.md) |
| Its own disk full | A whole reading for each request | [Trees stay in memory](bugs/6906-6907-trees-made-again.md) |

Nothing bounds an origin's connections to an HTTP archive. Each file that is awaited from a silent one holds up to two, so 32 caches could need 260,000. That fits the systemd unit's limit on open files, and was not run.
