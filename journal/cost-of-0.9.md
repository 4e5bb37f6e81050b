# What the rules of 0.9 cost

Three copies, signatures, [the log's rule](log-rule.md) and pacing were each measured on a crowded machine. Here release 0.8.0 (`ad5bc51c`) and `0a5a815c` ran in turn on a 32-core VM that ran nothing else.
Each used its own `tessbench`, on seeds that nothing was tuned on, and both generated the same jobs and events.

```sh
tessbench generate night SEED night --divisible 0.7 --scale 0.12 --length 0.5 --data 0.5
tessbench replay night --out out --work /dev/shm/w --limit 125
tessbench control --pilots 5000 --queued 100000 --users 400 --relays 1 --connections 200 --duration 3s --rate 4000 --seed SEED --json --dir /dev/shm/c
```

These are all six runs. Each cell has 0.8.0 and then the new build. No replay broke a promise.

| Measure | Seed 68221 | Seed 68222 | Seed 68223 |
|---|---|---|---|
| Finish over the bound | 1.25, 1.36 | 1.49, 1.17 | 1.53, 1.57 |
| MB into the regions | 56.2, 57.7 | 61.3, 46.4 | 71.2, 70.4 |
| CPU seconds of pilots and their jobs | 349, 346 | 1,209, 515 | 383, 388 |
| Of matchmakers | 89, 100 | 100, 115 | 108, 113 |
| Of relays | 16, 24 | 23, 29 | 20, 29 |
| Of caches | 61, 68 | 72, 79 | 78, 87 |
| Of stores | 16, 18 | 21, 21 | 19, 21 |
| Of origins | 7, 8 | 8, 9 | 9, 9 |
| `control`: commits a second | 35,000, 30,300 | 21,500, 17,800 | 35,400, 27,000 |
| Its median latency of a match, in ms | 3.7, 4.5 | 10.2, 7.4 | 3.6, 4.1 |
| Its latency at p99, in ms | 13, 22 | 61, 37 | 14, 22 |
| Share of the cores' time spent waiting for the VM's host | 0.1%, 0.1% | 11%, 13% | 1.4%, 1.4% |

The host disturbed the second pair, and 0.8.0's replay warned that the machine was saturated for 29% of the time. So that pair shows no gain.

- The control plane commits 13 to 24% less. That agrees with the quarter that the log's rule seemed to cost by itself, but the rules were not taken out one at a time here.
- The servers use 11 to 15% more CPU, and relays grew most for their size. With the pilots, an undisturbed night uses 5% more.
- The two undisturbed nights ended 9% and 2% later, and moved about the same bytes. Two pairs cannot tell that from chance.

This night writes little, so it says little about [the third copy](three-copies.md#what-it-costs), and we did not count the copies that it made. The outputs of `control` are made up, and are never stored.
