# Where the leader gives way

## The question

At what load does the leader break, what gives way first, and does it recover? The brief has 20,000 pilots at once, 400,000 queued jobs, 4,000 users, and 2 million jobs a night, which is about 70 a second.
Four times that is 80,000 pilots, 1.6 million jobs and 280 a second.

## How it was tried

```sh
tessbench control --regions 3 --relays 1 --connections 300 --duration 10s --pilots 80000 --queued 1600000 --rate 600 --crowds 64,2048 --failover
```

The lease is the default, and the grid's folder was in memory. A crowd's callers never pause, and most of them are a few users. Half submit tasks of one job, and the others list 1,000 tasks or jobs.
Latency is taken at half of `--rate`, and the leader is killed at all of it, in the last crowd.

**The machine was shared, at a load of 110 to 650 on 32 cores.** At full speed the leader got 1.2 to 2.1 cores. So these are the figures of a starved leader, each from one run, and they show how it fails, not how fast it is.

| Pilots; queue | Callers | Listings; submissions a second | Commits a second, of 300 offered | Match: median; p99 | A bystander submits and lists: median; worst |
|---|---|---|---|---|---|
| 80,000; 1.6M | 64 | 316; 329 | 292 | 0.2; 0.6 s | 0.16; 0.45 s |
| The same | 2,048 | 275; 819 | 280 | 0.3; 1.5 s | 1.8; 3.5 s |
| The same, after the crowd and the failover | 0 | | 300 | 0.008; 0.04 s | 0.006; 0.03 s |
| 20,000; 400,000 | 2,048 | 206; 411 | 286 | 1.2; 2.3 s | 4.1; 4.6 s |

| The leader is killed with | Commits resume | Every pilot is known | The backlog is gone | Leases that ran out |
|---|---|---|---|---|
| 80,000 pilots at 600 jobs a second | 3.6 s | 13 s | 9 s | 0 |
| That, and 2,048 callers, twice | 8.1 and 8.7 s | 30 and 31 s | not in 30 s, and 15 s | not counted, and 0 |
| 250,000 pilots at 20,000 a second, of which it could do 5,600 before | 7.0 s | 38 s | once the rate fell | 0 |

## What gave way

**Nothing collapsed, up to 12 times the brief's pilots and 280 times its rate.** No call failed, no election came unprovoked, and every run ended with each slot busy and each settled result in the log.

1. **Users wait first.** Past some dozens of callers who never pause, listings level off, and a bystander waits for one request of each user in the crowd. With 2,048 that is seconds, which misses the aim of one second.
2. **A crowd doubles a failover.** The election took 0.05 s. Dumps of the new leader's goroutines showed no single wait: pilots' calls share its cores and the log's lock with the crowd's, and have no precedence there.
3. **Then the one loop.** Offered more than it can commit, it commits what it can, and slots stand empty. [What a commit costs](leader-speed.md) says where that rate comes from.

The benchmark's `leases_lost` was 9, 2 and 114 in three runs, which looked like wrong verdicts. It counts every second attempt, and idle slots race stragglers. The benchmark now prints the leader's own counts:
in the last two, no lease ran out, and there were 1 and 97 races. The first run was not counted so.

## Not tried

The size at which memory runs out, a slow disk under the log, and more than 250,000 pilots in a failover. Single requests at the manual's limits were tried only where a tester had shown a bug:
[6201](bugs/6201-5762-a-loop-that-hangs.md), [6202 and 6507](bugs/6202-6507-work-in-the-product-of-two-sizes.md), [6203](bugs/6203-6204-site-tasks-enrolled-pilots-again.md) and [6506](bugs/6506-a-job-with-very-many-seeds.md).
