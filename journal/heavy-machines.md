# The heavy night on separate machines

## The questions, written before the runs

1. **Does a cut-off region keep its promises when its servers lose power during the cut?** A relay notes each handout, and a regional store gives a receipt, only after a sync.
   On one machine a killed process keeps its page cache, so a missing sync cannot show there, and a proxy's cut is not a real one: the kernel's retransmissions and timeouts never run.
2. **Does the model's heavy night hold with real bytes?** One machine has replayed it at only 50 and 100 slots. At 1,000 slots it has over 250 servers and pilots, and they [compete for cores](overload.md).

About fifty small machines answer both: three for each region's servers, so that its two stores and two relays can lose power apart, and a few for its pilots.

## Method

`tessbench generate heavy-night SEED DIR --scale 1 --regions 7 --length 2 --data 0.4` gives about 9,700 jobs on 996 slots, which read 130 GB. The folders were then edited in three ways.
Crashes and throttles were taken out, since they cannot be spread. Each origin became four, with a quarter of its files and rate, so that the archive fitted the disks.

There were 56 virtual machines of two to eight cores. Links to the centre were shaped to 57 Mb/s for four regions and 5.7 Mb/s for three. Nothing shaped the paths between regions, sites' links or caches' serving.
Traffic went through tunnels, and the machines' speeds differ by up to two times. Their median load was about a fifth. A power cut drops all unsynced writes, and servers were started again 4 to 8 s later.

| Night | Round trips | Faults, beside the scenario's reclaims, wiped cache, wiped leader and dead origins |
|---|---|---|
| Mild, seed 18301 | 5 to 14 ms | A small region was cut off for 180 s. Meanwhile all its servers lost power, and later its store and a relay did again. |
| Harsh, seed 18302 | 15 to 150 ms | A large and a small region were cut off for 96 s. All the large one's servers lost power during the cut, and again 4 s after it. Then the centre was cut off for 45 s, while a second region lost power. Then a third lost power, and last all five matchmakers with the three central stores. |

## The first runs, of `764b292d` with one small fix

| | Mild | Harsh |
|---|---|---|
| Jobs committed once; broken programs failed | 9,849; 54 | 9,456; 54 |
| Wrong results | 0 | 0 |
| **The checker's verdict** | No violation | **Failed:** 8 outputs could not be fetched, and 7 interruptions cost more than one save |
| Finish over the bound | 1.74, against 1.47 in virtual time | 2.61, with faults that the bound does not count |
| 90% of the jobs were done at | 1.01, against 1.10 | 1.74 |

They showed five faults, none of which one machine had.

1. **A power cut in a whole region lost every save of some jobs.** Saves were not synced, on the argument that two caches hold each. But a new save deletes the one before, and the deletion reached the disk while the new bytes did not.
   One job lost all of its 291 s. A save is now synced before it gets its name. Keeping the old one until a sync in the background would cost no waiting, but needs room for both and was not built. The sync's cost on hard disks is not measured.
2. **An empty save was taken for a broken connection.** Nineteen jobs waited up to 220 s for such a copy, and then lost up to three attempts as "out of reach". One of them ended the night, about 200 s after all others.
   An answer that ends properly but too soon now counts as damage.
3. **Links of 100 and 150 ms carried 40% of their caps.** The delays were set after the caches had been warmed, and a cache kept a route's least round trip for good. One region went to 85% when a power cut restarted its caches.
   A real route can lengthen too, so [the window now follows it](full-links.md) under a cap. The mild night had the same flaw in a smaller degree, so its gap to the model is an upper bound.
4. **A sound cache stepped aside,** [on one peer's word](slow-parts.md#a-sound-cache-stepped-aside).
5. **Eight outputs could not be fetched at the end.** All lay on the two stores of a region that had had no fault, behind 5.7 Mb/s, and were asked for with many others at once. Their manifests came, and then nothing did for the 15 s that the checker waits.
   They were very likely whole, but the machines were given back before that was tried.

The checker itself held the whole archive in memory, and was killed at 80 GB. It now keeps 2 GB.

One further run was spoilt. The delays were set first, two regions were not warm in time and lost a machine each, and no fault was injected. It was not checked.

## The harsh night again

The same folder and faults ran once more, with the fixes for 1, 2 and 4, but not that for 3.

- All 9,456 jobs committed, at 2.09 times the bound. **The checker found no interruption that cost more than one save,** and no wrong result among the 4,548 that it fetched.
- **Its verdict was still a failure.** The first time, the links' caps were lifted about a minute into its last look. This time they stayed, by mistake, so its 167 s ran out halfway through the 2.5 GB, and it reported the other tasks and outputs as missing.
- With the caps lifted, `tess get` then fetched all 9,456 outputs, each matching its committed checksum. Those that the checker had missed were not compared with the right answers.
- **Fault 5 is not fixed.** Fourteen fetches gave up on stores that were up. It is known issue 2660.

One machine was lost after the night, so the record lacks one cache's loans. No harsh night has passed the checker.

## The answers

1. Through power cuts during a cut, no job committed twice and no result was found wrong. Saves did not survive until they were synced.
2. The model holds for the first 90% of the jobs, though the real caches were not limited as its are. In the tail, where only links matter, the real night took a fifth longer. How much of that the stuck window explains was not measured.

## The harsh night on one machine

`tessbench generate harsh-night 18302 DIR --scale 0.2 --regions 4 --length 2 --data 0.4` has the same round trips, cuts and outages, beside the heavy night's own faults, crashes and throttles. Their times had not been recorded, so only their order and lengths are the same.
Kills stand in for power cuts, and cannot show a missing sync. The first run was of `903c522a`, on 200 slots, while other work saturated the machine for 38% of the time.

All 1,772 sound jobs committed, at 1.53 times the bound, and the checker found no violation of P1 to P5. **Its verdict was still a failure,** for one job under P6.
That job had finished behind the cut. Its region's servers were killed 4 s after the cut, and were back 8 s later. The leader stopped the attempt that had started afresh elsewhere only 19 s after that, where the checker allows five leases of 3 s from the end of the cut.
That attempt had computed for 1.3 s, and the job then went on from its furthest save. The cause of the delay was not traced. It looks like [4301](bugs/4301-further-save-not-awaited.md).

The same folder ran once more on `9397dc06`, which has the fix of 4301. **It passed the checker,** with 1,772 jobs committed at 1.72 times the bound, beside other work.
The same seed passed again on `8628bb6d`, at 1.43 times the bound, with no warning.
