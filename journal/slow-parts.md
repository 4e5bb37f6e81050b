# Slow is no worse than dead

## The problem

An independent model tester found that one slow store made a task take 93 s, against 11 s with that store dead, and a slow cache disk 18 to 35 s. `grid --check` named neither.
Uploads, a cache's disks, a store's disks and site caches then got four rules, with factors of 2, 5, 10 and 3. Origins, relays, whole caches and reads from stores had none.

## Who judges

| Option | Outcome |
|---|---|
| The leader, from reported rates, by a flag in the directory | Not built. An origin may be slow from one region only, and a cut-off region has no leader. |
| Each server of itself | Kept for a cache's disks and way in. It fails for the way out: sockets take megabytes at once, and a slow reader looks like a slow link. |
| **Each caller, of those that it calls** | Kept. Its own bad link slows all alike. Each pays for finding out, once. |

A pilot is not trusted to depose a cache. It only turns to another cache, which reads from the owner and so measures it.

## What is compared

Latency alone blames the server with the crowd, and yield alone the one with few callers on a full link. So both must be four times worse, by calls and by bytes.
Four stretches in a row are needed, so that a frozen observer blames nobody. An old good figure raises only a doubt, which a sample settles.

## What failed

| First version | What showed | Now |
|---|---|---|
| A store was slow only once it had lost a race, and was tried again by real uploads | 51 s against 34 s dead, on a busy machine. Uploads of 200 kB are never late, and each trial holds a pilot's queue. | Every upload is timed, and samples keep the store at rest: 34 s against 32 s. The two were not measured apart. |
| A cache stepped aside if a peer found it slow, unless it sent over 20 MB/s | With every link at 2 MB/s, one of two healthy caches stood aside for two thirds of the time. | The accuser must get four times as much elsewhere as the cache sends to all, and takes it back on a good sample. None stood aside. |
| A cache compared one sample of its way in with a peer's earlier fetches | A healthy cache stepped aside in a replay of `night`. | Its peers take the same sample at the same time. |
| Waits for an origin's archive did not count | An origin with a slow disk was never named. | They count once they are over, so that one recall from tape condemns nobody. |
| Samples were limited by time | On a replay's links of 240 kB/s they took a quarter of what origins sent, and the checker objected. | Those that show nothing get a 64th of the bytes fetched. With proofs and TLS, 4 to 8% is unlogged. |
| Uploads were timed as their bytes left | Behind one full link, each healthy store was named for two thirds of the time: one just begun looked fast. | They count when they end. None was named. |
| One pair of samples settled a doubt | At 16 kB the rival had to be 16 times quicker, handshake included. A miss used up an idle cache's allowance for 17 minutes. With 16 tests on two busy cores, a slow cache did not step aside in 5 of 8. | A brief sample that hints at a lag grows fourfold, up to 256 kB. It stepped aside in the other 8. A rival that stalls for 250 ms can still hide it. |
| A store's disk always rested for 16 s | After one sync of 3 s on two of three disks, all 50 new objects went to the third, in 3 runs of 3. | A quick probe ends the rest, once a minute. The objects were spread in 3 runs of 3. |
| A striped read's sign of life was a whole frame | A store at 100 kB/s was left as silent, so the test of slow reads passed without any verdict. Smoother writes and a longer lease in the test did not change that. | Each 16 kB counts. With those two changes, the test fails without the verdict. |

Saves and the planner's choice of lenders keep their own rules. Both are deadlines or plans, and neither holds a verdict.

## Figures

One region of 32 slots ran 480 jobs of 2 s, each reading a cold MB and writing 200 kB, with a lease of 6 s. One server was killed, held to 0.5 MB/s (a relay to 10 kB/s), given 1 s for each disk call, or stopped for 99% of the time.
The 32 cores were shared, at loads of 85 to 300. These are the seconds of the last run of each; every output was right, and origins sent at most 1.01 times the data.

| Server | Dead | Link | Disk | CPU | Before this work |
|---|---|---|---|---|---|
| Cache | 55 | 59 | 56 | **58 jobs in 100 s** | 70 jobs in 75 s, for link and disk |
| Origin | 36 | 37 | 37 | 40 | 67 jobs in 75 s, for link |
| Store | 34 | 34 | 40 | 34 | 37, for link |
| Relay | 34 | 36 | | 34 | 35 and 40, against 32 |

With no fault it took 33 s before and after, and about the same CPU.

**Misses.** The starved cache took 41 to 58 s at loads up to about 150, and 85 s or more at most higher ones, where its peers' samples are slow too. On earlier builds the origin's disk usually took 1.2 to 1.3 times as long as dead.
Once it left one job waiting for over 80 s. That did not recur in nine runs, and I did not find the cause. Waits for a slow origin's archive now end with the verdict, which is a guess at it.

With every link slow, or every server starved, no cache stepped aside. Single callers still found some server slow for up to a third of the time, and at loads near 300 for most of it. That costs warnings.

## A cache that is starved of CPU

A peer's sample holds two waits for a core, its own and the cache's, and nothing in it tells them apart. But a process can measure its own. So each cache sleeps for 50 ms again and again, tells its peers how long that took, and is judged on it by the usual rule.
Taking the sampler's own lateness off each sample was the other option. It was not built, since only some of that lateness falls on the sample's path.

[starved-cache.sh](starved-cache.sh) holds a region with three caches to two cores, beside busy loops, and stops one cache for 99% of the time. These are the jobs of 400 that committed in 60 s, in one run each.

| Busy loops | Starved, before | Starved, now | That cache dead | No fault |
|---|---|---|---|---|
| 6 | 47 | 314 | 338 | 391 |
| 20 | 108 | 223 | 263 | 273 |

No sound cache stepped aside in these runs. The cost is 20 wake-ups a second in each cache. A cache that gets its little time in slices under 200 ms apart is still judged only by its peers' samples.

## One unlucky sample

A test of a slow cache still failed on a busy machine. A cache that had fetched nothing took its link for 16 KiB/s, so one sample that showed nothing used up its allowance for 17 minutes.
It now takes an unknown link for 10 MiB/s. With all of these mechanisms and the regions' stocks, one replay of `night` 14004 at 500 slots took 1.56 times its bound, beside 1.62 without them, and moved 600 MB against 594.

## A sound cache stepped aside

[On separate machines](heavy-machines.md), an idle, sound cache stood aside for about four minutes on one peer's word. By reading, the peer's note could carry a verdict from reads before the sample that would have taken it back,
and each such false verdict had doubled the rest. A peer is now accused only once a sample has lagged too. Why its reads looked slow is not known.

## The exact rules in release 0.7

A warning needs one server, or over a fiftieth of the pilots that could use it. A cache that has stepped aside, or set a disk aside, fails the check.
The leader exports `tess_grid_slow_server`, which has an alert. Replication covers a slow leader.

### The rule

Each caller judges for itself. A server is slow if all of these hold throughout a **window** of work:

- It takes over 50 ms for each call and each MiB.
- It does under a quarter as much in a busy second as half of its peers, and keeps each caller four times as long.
- Those peers worked at the same time, and are no nearer. If none did, one is given a sample.

So where all are busy, or the caller's own link is full, nobody is slow, and the last server is always used.

A slow server rests for 8 windows, twice as long at each relapse, up to 256. Slow samples prolong that. It comes back early if its peers become nearly as slow. A store's disk also comes back on a quick probe, at most once a minute.

| What is slow | Window | Who finds out | Then |
|---|---|---|---|
| A store | A twentieth of a lease, at least 1 s | Pilots, stores, caches and `tess get` | Uploads and second copies go to others. Reads go on at another copy. |
| An origin | The same | Caches | Fetches go on at another origin that has the file. |
| A site's or region's cache, to a reader | The same | The reader, on blocks that the cache held | The read goes on at another of the region's caches, which reads from the file's owner. |
| A cache's way out | The same | Half of its peers, if each gets four times as much elsewhere as it sends to all | It steps aside, and its files change owner. |
| A cache's way in | A quarter of a lease, at least 2 s | The cache, by samples that it and its peers take together | The same. |
| A cache's disk | The same | The cache, beside its other disks and its peers' | The disk is set aside, and with the last one the cache. |
| A store's disk | 2 s, of probes over 250 ms | The store | It gets no new objects. |
| A relay | A sixth of a lease, at least 1 s, of reports that take over 250 ms | Pilots | They turn to another. |

### Limits

- A server under four times slower than its peers, or one that still gives each caller 20 MB/s, keeps its share.
- An origin's slow archive counts against it only as each wait ends, so the first few are sat out.
- An output of over 16 MiB that is streamed, and not written to a folder, stays with the store at which it began.
- Lenders in other regions are chosen by the planner, and saves have a rule of their own.
