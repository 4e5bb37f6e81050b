# The load at which a relay breaks

**We did not break one.** At four times the brief's largest region, with a cut, a failover and a relay's restart, no finished or running work was lost. What gave way first was the rate at which parked outputs commit.

## The load

The brief has a region bring 20,000 pilots at once, so four times that is 80,000. [`limits-relay.py`](limits-relay.py) runs real matchmakers, relays, caches and stores, with simulated pilots of one core and the default lease.
It cuts the region off, has every job finish twice, and reclaims 30% of the pilots. It kills the leader during the cut, and one relay as the cut ends, when new pilots replace the lost ones.

```sh
FAULTS=1 journal/limits-relay.py
FAULTS=1 PILOTS=80000 TASKS=2000 LOSS=0 journal/limits-relay.py
```

Each column is one run. Every process had at most four cores, on a machine of 32 that others loaded to between 25 and 170, so the times are loose. Samples are 15 s apart.

| | 20,000 pilots | 80,000 pilots |
|---|---|---|
| The link, at 150 ms | 100 Mb/s, 1% loss | 400 Mb/s, no loss |
| Tasks, and jobs in stock | 1, and 52,000 | 2,000, and 188,000 |
| Cores of each relay, with a leader | 0.2 | 0.6 |
| And at the height of the cut | 0.5 | 1.0 to 1.6 |
| A relay's memory at most | 0.6 GB | 2.4 GB |
| All slots were refilled in the cut within | 15 s | 15 s |
| Reports that each relay kept | 29,000 | 186,000 |
| Finished jobs run again, and running ones lost | 0 and 0 | 0 and 0 |
| Every slot had a job again after | 120 s | 30 s |
| Parked outputs committed a second | 85 | 100 |

After the restart, the relay that had stayed up, to which pilots had turned, took 1.0 to 1.6 cores.

## What gives way

1. **Small parked outputs commit at 100 a second,** since a relay carries 16 at once and each takes a round trip. The 162,000 of the larger run would have taken 27 minutes, while its link was 5% full. We stopped it after three and a half, at a steady rate.
   New jobs start and commit meanwhile, so this is a slowing. More carriers would mend it where the link has a stated rate, which then limits them. That was not tried.
2. **A stock fills at about 1,000 jobs a second,** by the leader's own limit. The larger region needed three minutes for two jobs a pilot.
3. **Bounds that we did not reach.** A relay starts no more jobs once it knows of 1,048,576 attempts. Four hours of jobs of 35 minutes come to that at about 130,000 cores.

## What this does not show

- Fifty simulated pilots share each connection, since a process here may have only 20,000 descriptors. The cost of 80,000 TLS connections, and of their handshakes after a restart, was not measured.
- The cut lasted three minutes, so no lease had run out. Longer cuts were run only on [small grids](region-return.md).
- Outputs were a few bytes long, and were not read back. All jobs had the same needs, and one user.
- 80,000 pilots were not run over a lossy link. Their requests take 2.2 MB/s, and four connections of each relay that lose 1% would carry about 1.
