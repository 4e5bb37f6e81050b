# Trees by day

## The problem

An origin read all of a cold file before it sent one block, at night, 64 files at a time, and once more at each mirror. In the model, the [real night](real-night.md) at 8,000 slots took 3.38 times its bound, and its archives read 3.8 times what they sent.
[Hashing ahead](hashing-ahead.md) did not help. It skipped files that had an adler32, took 8 at a time, and threw its trees away.

## Who decides what is hashed

| Option | Outcome |
|---|---|
| The leader goes on ordering each file | Not built. A full-size day needs 1,000 passes at once, each polled every second, and only the origin knows whether its archive has room. |
| The leader deals out shares to the origins that are up | Not built. It needs a roll of origins, and a rule for each way in which one can be useless: down, slow, unwilling, or without the file. |
| **Each origin pages through the catalogue. It first takes the files that caches would ask it for, and in later laps any that nobody has or is making** | All four cases become one. The leader keeps nothing, and the origin keeps a position for each dataset. |

My first rule for files with no checksum had a mirror refuse while it had no free turn. But each origin's comparisons fill the other's turns, so both would have passed over nearly every file. I found that by reading. Now only readers' demand makes a mirror busy, and the other waits for it.

## Where trees are kept

The stores would have needed 50 million objects, each with a tombstone. But a tree proves itself against the logged hash, and can be made again. So **two origins keep each: the one that caches ask first, and the one that they would ask without it and its site.** Any other fetches it when a reader comes.
With one origin, a lost disk still costs a second pass.

A block that fails its proof used to drop the tree. Now the tree is checked by itself, in milliseconds. A damaged one is fetched again, and only a sound one sends the origin back to the archive.

## How much of a tree

The plan was to keep only upper levels, since 0.1% of 100 PB seemed a lot. But the archive must give every byte under the lowest node that is kept. These are its bytes over those that are sent, for the cold files of two seeds at 8,000 slots and real sizes, counted from the scenarios' layouts.

| Lowest node | Tree, of the file | One job's columns | `real-night` | `columns` |
|---|---|---|---|---|
| **16 KiB** | 0.2% | 1.00 | 1.00 | 1.00 |
| 32 KiB | 0.1% | 1.12 | 1.04 | 1.08 |
| 64 KiB, as in 0.8 | 0.05%, and 0.8 took 0.1% | 1.31 | 1.10 | 1.20 |
| 256 KiB | 0.012% | 2.0 | 1.33 | 1.65 |
| 1 MiB | 0.003% | 3.0 | 1.67 | 2.33 |
| 4 MiB | 0.0008% | 4.0 | 2.02 | 3.01 |

So the upper levels are the ones to drop. Only every sixth is stored, which halves a tree, and a proof takes 3 reads of it where it took 15. Working out the others is 9% of the CPU of a read of 40 kB.

I landed [32 KiB](leaves-of-32-kib.patch) first, since it kept the size that operators had been told. At 1,000 slots the model could not tell it from a free archive. Then a replay of 100 slots, whose baskets are smaller, read 1.11 times what it sent, and took 1.78 for 1.66 with free archives.
The model agreed on 40 seeds: 1.737 for 1.666, and with 16 KiB exactly 1.666. Origins are close to being the night's bottleneck, so 0.1% more of disk is the cheaper side. Trees of 0.8 are still used as they are.

## How many passes

| Option | Outcome |
|---|---|
| A larger constant, or an option | 64 passes are too few for 100 GB/s, which needs 500, and too many for 1.6 GB/s, where each takes eight times as long as it need. |
| Fill the link's stated rate | An archive may be slower than its link, and the rate may not be stated. Not built. |
| Try more turns, and keep them if the total rises | It must also try fewer, which wastes the archive each time. Not built. |
| **Half as many again as would give the present total at the best rate for one file** | It reaches 200 turns in 8 s, and shrinks when others use the archive. It cannot see that a full archive has become faster for each file, which costs only latency. |

Day work begins a pass only in a turn that readers' passes and ranges leave. It is not interrupted, so it makes way within one file's time. The model uses the same gauge.

## A long pass is not a stall

A cache took 45 s without a block for a stalled origin, and had the mirror begin a second pass (bug 5090). Raising the limit would have slowed the way round a hung origin. Now the origin's heartbeat says when the pass has read another sixteenth of its file, or 64 MiB, or when one that is ahead of it has.
A count of bytes would have let a trickle hold the cache for ever. Caches of 0.8 do not ask for this, and behave as before.

## What each change gains

| In the model | Finish over the bound |
|---|---|
| 8,000 slots, seeds 1 and 2, with no saves of memory: before; after | 3.67; 2.06 |
| 8,000 slots, with saves, and datasets that are added as the night begins, seeds 1 to 3 | 2.51, which is all but the trees by day |
| The same, with datasets that are a day old, seeds 1 to 6 | 1.56, and with free archives 1.68. The difference is within its error of 0.11, and both have 90% done at 1.09. |
| 1,000 slots, on a later planner, with datasets of 0, 6 and 24 hours | 2.35 and 1.77 on 8 seeds; 1.47 on 40, and 1.46 with free archives, less one night that did not finish |

Those ran with leaves of 32 KiB. With 16, a limited archive and a free one gave the same nights at 1,000 slots, on 16 fresh seeds. So the trees by day alone gain about 0.9.

| On real processes, with every byte checked | 0.8 | Now |
|---|---|---|
| Passes of 15 s, at a lease of 4 s: readings of each file | 2.00 | 1.00, with 40 files at once in 19.5 s |
| 100 bytes of a cold file of 6 MiB | The whole file | One request to the origin, and one range of the archive |
| The mirror's archive gives 20 kB/s | Not run | It is gone round after 9.5 s |
| Two archives that each take 100 passes to fill, by day: share of their rate | | 74% with checksums and 86% without, over 43 and 74 s that include the start and the last pass (`BenchmarkDayWork`) |

One replay of `real-night --scale 0.1 --data 0.25`, seed 5121, broke no promise, and its archives read 1.0003 times what the origins sent. It took 1.62, and 1.55 with free archives, where the model gave 1.58 for both.
Its time to 90% was 1.20, and 1.30 with free archives. The machine was saturated for a quarter of each, so one pair neither shows nor refutes a cost of under 0.03.

A grid of 0.8 that was upgraded a node at a time gave the right bytes at each stage. The new origin used the old one's trees, and made those of a mirror that was still old, which could not fetch them.

### What a limited archive costs on real processes

Each pair replayed `generate real-night SEED DIR --scale 0.2 --regions 2 --length 0.6 --data 0.25 --quick-content`, with archives held to their links' rate and then with `--assume free-archives`. The servers' only fault was the origin's outage, during which the other archive is at its limit.
The first two seeds were the shortest nights of six in the model. Others kept the machine 73 to 99% busy, and the last run met a load of 150. Each cell has the limited archive and then the free one, over the bound.

| Seed | 90% of the cold data | All of it | Finish |
|---|---|---|---|
| 8815 | 1.25, 1.24 | 1.37, 1.36 | 1.42, 1.41 |
| 8814 | 1.29, 1.29 | 1.41, 1.41 | 1.47, 1.44 |
| 8817 | 1.23, 1.26 | 1.41, 1.38 | 1.47, 1.67 |

No run broke a promise, and archives read 1.00 times what origins sent. **The cold data ends 0.01 ± 0.01 later, which is within the aim of 0.03.** The finish differs by more than that between like runs, so three pairs cannot show it there. A fourth pair was given up after its first run, for lack of time.

## Is a day enough?

At full size each of two archives gives 100 GB/s. The night's 8.9 PB of cold files take 12.4 hours, so a day is enough if they have checksums, and just too short if both copies must be read. The whole 100 PB takes 5.8 days, once. The newest datasets go first, so that backlog delays only the old.
A pass costs about 1.2 CPU seconds a GB before any TLS, and sending costs 1.8. So each archive needs about twelve origins of 16 cores, and each of those 17 TB for trees.

## What was not taken

- **A simpler rule for files with no checksum,** in which one named origin gives the hash and mirrors must match. It would delete 700 lines and end bug 1467. But one stale or rotten copy would then name a file silently, and tests hold that it cannot. With mirrors it would halve the reading. I did not build it.
- **An [adler32 in lanes](adler-in-lanes.patch).** It ran at 1.77 GB/s for the library's 1.21, which is a fifth of a pass. That does not pay for arithmetic of our own that can condemn a file.
- **A spool that drops a copy soon after its first use.** With no day, the model's night went from 2.34 to 2.35.
- **Sending blocks during a pass.** No byte can be shown to match the checksum until the last has been read.

## What stands in the way

- **An origin sends about 70 Gb/s with 16 cores, and the aim is 100.** `tessbench cache cost` gave 1.8 CPU seconds a GB on a busy machine, both before and after. Reading, BLAKE3, AES and the socket are about half of that, by the profile. The rest is four copies, in our frames, HTTP/2, TLS and the gathering of records, and hand-overs between goroutines.
- **A read of 40 kB costs 0.4 ms,** spread evenly over HTTP/2, the token, two opens and the proof. Only a request for many ranges would cut that.
- **A night whose data all arrives as it begins takes 2.3, where reading it once needs 1.75.** On the one seed that I looked into, day work then fills the archive, but leaves no copy, so 11 of 19 GB were read again. Without day work 3.6 GB were, the archive idled, and the night was as long (2.28). The planner would have to order a file as its pass ends, and it is not told of passes.
