# Lossy links, power cuts and moving programs, on separate machines

## The questions, written before the runs

1. **Do the promises of 0.9 hold through the three failures at once,** over long links that lose 0.2 to 1% of packets of 1,500 bytes, with power cuts and partitions?
   A proxy on one machine loses no packet, and a killed process keeps its page cache. No earlier run on separate machines had both loss and power cuts, or a deep queue.
2. **Does a program saved with `--auto-save` go on rightly on another machine,** and what does it lose to a notice, a power cut and a destroyed machine? So far every move was between pilots of one kernel.
3. Does a Python pool go on when a machine that holds its slots is lost?

Nineteen machines with about 50 cores answer these: two for each region's servers, so that they can lose power apart, and one or two for its pilots.

The faults were fixed beforehand. Beside the ordeal's own, the joining region is cut off for 12 s at 60 s, and the farthest for 45 s at 240 s.
Power is cut on an origin with a store at about 80 s, on all five matchmakers at 110 s, on half of the joining region's servers at 180 s,
on all the servers of the farthest region during its cut, and on the other origin with a store at 310 s.

One more question was added after the first night, which has no regional stores: **does `harsh-night` pass with real power cuts?** On separate machines it [never has](heavy-machines.md).

## The rig

There were 19 virtual machines with 53 cores, and two more for a while. Their traffic went through tunnels, which delayed it, lost it and held it to the links' rates.
Packets between regions were held to 1,500 bytes, and TCP was set to CUBIC, which is Linux's default and suffers more from loss than the machines' own BBR. Paths between regions took 40 ms and lost 0.5%.
A power cut kills a machine's programs and drops their unsynced writes. Servers were started again 6 to 8 s later. No pilot's machine lost power in the nights, since its record of what ran would go too.

[`wire.py`](lossy-machines/wire.py) made the partitions by routes on each machine, within 0.1 s of their times. It also writes the true times of power cuts into the history. Earlier runs made partitions from outside, seconds late, and the checker misjudged P6.

## The nights

```sh
tessbench generate ordeal 56401 o --divisible 0.7 --scale 0.5 --regions 4 --length 2 --data 0.5
tessbench generate deep-queue 56402 d --divisible 0.7 --regions 4 --length 2 --data 0.5 && python3 three.py o d
tessbench generate harsh-night 56403 h --scale 0.4 --regions 4 --length 2 --data 0.3 --quick-content && python3 harsh.py h
```

The ordeal has no deep queue of its own, so [`three.py`](lossy-machines/three.py) adds one. Its 400,000 jobs fit no pilot, as in `deep-queue`.

| One run each | The three failures, on `f84c8545` | The harsh night, on `1ba51bf3` |
|---|---|---|
| Slots | 498 | 400 |
| Links: round trip and loss | 100 ms, 0.2%; 30 ms, 1%; 150 ms, 0.5%; 60 ms, 1% | 15 ms, 1%; 60 ms, 0.2%; 105 ms, 1%; 150 ms, 0.5% |
| Their rates | 6 Mb/s | 32, 32, 3.2 and 3.2 Mb/s |
| Power cuts came at | 90, 120, 190, 266 and 320 s | 150 and 201 s on one region, 282 and 353 s on two others, and 433 s on the matchmakers, the origins and two central stores |
| **The checker's verdict** | **Passed** | **Passed** |
| Jobs committed once, fetched and right; broken programs failed | 3,331; 24 | 3,704; 30 |
| Still queued, rightly | 400,000 | |
| Finish over the bound | 1.75 | 1.74 |
| The model, which has neither loss nor power cuts | 1.31, without partitions too | 1.48 |
| Interruptions; those that cost more than one save, which a fault excused | 221; 1 | 179; 40 |
| Stale results rejected; tries used | 9; 0 | 17; 0 |
| Finished pieces that ran again | 32 of 7,403 | 23 of 3,791 |
| Worst region's bytes from origins, over its distinct bytes | 1.49, where all its caches lost power | 1.09 |
| Bytes fetched again that the checker could not excuse | 2 MB of 1,126 | 42 MB of 6,393, most in the region that lost power twice |
| Links were busy for | 68 to 80% | 65 to 69% |

Both are within the checker's allowance for P4. We did not trace the 42 MB. The 1.49 is over the aim of 1.3, which is no promise.

**The harsh night's set-up was faulty.** One machine, with half of a large region's servers, was not warm in time, and its share ended. It was started again at 85 s, and the checker was told of that outage.
The slow store and the slow cache were left out, and caches were not held to their rates. The links were freed at 1,077 s, 99 s after the last commit, with deliveries still crossing the thin ones. So the night's time to deliver is not known.

## Moving a saved program

The grid had the default settings, with a lease of 60 s, and two regions. Four programs ran with `--auto-save`: [`memory.py`](lossy-machines/memory.py) in three sizes, and `seq | awk | gzip | sha256sum`.
Each also ran uninterrupted outside tess, for 9 to 11 minutes. A loop beside the pilot read each Python program's count of rounds four times a second.

**All four ended on their fourth machine, with the uninterrupted run's result, and used no try.**

| Image, and `--save-every` | Lost to a notice | To a power cut | To a destroyed machine | P6 allows |
|---|---|---|---|---|
| 119 MB, 1m | 0 | 14 s | 42 s | 60 s |
| 276 MB, 1m | 0 | It was still loading. | It was still loading. | 60 s |
| 16 MB, default | 0 | 1 s, by luck | 106 s | 30 minutes |
| The pipeline: 10 MB, 1m | 0 | Under 60 s, by its saves | Under 60 s | 60 s |

On notice the pilot had saved all four and left within a second. After a silent loss they ran again in 38 and 53 s. Another pilot also raced them from their saves, and changed no result.
The machines had one model of processor and one kernel, so a refused image was not tried.

The pipeline took 21 minutes as a job, beside the others, and 11 by itself. On a machine whose host was starving it, a short one took 22 s by itself and 92 s as a plain job, and we stopped the run with `--auto-save`.
Tracing may cost a pipeline much where waking another core is slow (5644). We had no quiet machine on which to measure that.

### An image crossed between regions on one connection (5640)

The notice moved them to the other region. The image of 119 MB took 168 s to load, and the saved work had taken 114 s. That of 276 MB had not come after 300 s.
One CUBIC connection gets about 0.7 MB/s across 40 ms with 0.5% lost, which is what the usual formula gives. Outputs have long been sent over many connections, but saves had not.

A pilot now asks again with those lanes, once the manifest shows 2 MiB or more and the cache is in another region. Finished pieces' outputs are loaded by the same code.
**The same 276 MB then came in 32 s, at 8.6 MB/s, which is twelve times as fast.** Both caches that held it had lost power meanwhile. It costs one round trip and up to 24 connections. A load inside a region is unchanged, and a cache of 0.8 answers on one connection.

**Left (5641):** a save that only the stores have still loads on one connection, and so does a piece's output on its way to another region's cache. The stores' lanes take another kind of capability.

## A pool

A `tess.Pool` of eight slots ran rounds of 16 calls for 280 s, 100 and 60 ms from the centre. One of its two machines lost power, and later the other was destroyed, after a third had joined.
**All 68 rounds were right.** A round took 2 to 4 s, and the two that met a loss took 56 s, since the grid waits a lease for a silent pilot. Short calls could be raced much sooner (5642). That was not built.
