# A cache on many disks, hard disks and flash

## The problem

A cache had one folder, so a machine with 24 disks needed RAID or 24 processes. An independent model tester got 34 MB/s from a hard disk that streams 200. And nothing told the planner or the operator what a cache could carry.

## One hard disk

ext4 on a model of 150 seeks a second and 200 MB/s, which takes requests in order of arrival. 16 readers filled 4 GB, and 64 then read ranges of 32 MiB for 10 s. Median and range of three runs. Each row adds to the one above, except those in brackets.

| | MB/s to readers | KiB a seek |
|---|---|---|
| [Turns](disk-turns.md) and 16 KiB blocks | 31 (30 to 32) | 264 |
| Sweeps of 16 MiB, eight at once, each asked for under a lock | 124 (124 to 127) | 2,448 |
| A range's places given out 32 MiB ahead | 159 (159 to 160) | 6,794 |
| (The kernel's read-ahead off) | 159 (156 to 161) | 6,571 |
| (One sweep at once) | 161 (161 to 163) | 6,992 |
| Sweeps of 32 MiB | 170 (170 to 170) | 10,490 |
| Two at once | 170 (170 to 171) | 10,930 |
| (Only once the disk has proved slow) | 149 (148 to 149) | 4,758 |
| **Only until the disk has proved fast** | 170 (169 to 170) | 10,340 |

In three later runs of each in turn, `d15fd1a8` gave 170 MB/s (166 to 170) and release 0.6 gave 37 (36 to 37). The aim of 160 is met.

Turns gave no speed: the disk still yields its 34. The same build as the third row also gave 140 to 161 when the machine was busier.
The first guess was that sweeps alone would do. But a fill allocated each run by itself, so several readers' runs alternated on the disk, and a sweep crossed seven pieces. The second guess, that the kernel's read-ahead added seeks, was wrong.
The limit is 193, since proofs are 3.5% of what is read. Three seeks a sweep make up most of the rest, and we did not find where two of them come from.

Two sweeps at once keep the disk fed, and a short read then waits a third of a second and not 1.3. Columns get nothing from any of this: runs of 69 KiB come to 10 MB/s by arithmetic.

Sweeps halved a fast disk: 16 readers got 1.8 to 1.9 GB/s, where they had 3.4. We suspect the small pages that the kernel gives to such requests, and the lock. So a disk that takes under 0.5 ms for a call or a MiB is left to the kernel's read-ahead,
and gives 3.5 (3.4 to 3.7) against 3.3 (3.2 to 3.5) before. A hard disk whose reads nearly all hit memory passes for fast too.

## Many disks

| Option | Outcome |
|---|---|
| One store, with segments spread over the disks | Not built. Eviction would be exact and one file would use all disks, but a dead disk would take a piece of every file, and the index and the removal of segments would hang with any disk. |
| **A store for each disk, and each file on one** | Nothing is shared, so nothing else hangs. Ranks are held once for each disk, and one disk can be full of pins before the others. |

A file is found by asking each store, so folders can be renamed or added. Whenever the disks in use change, the cache sends the leader a new snapshot, as after an election, and needs no other message.

A disk is called slow by its time for each call or MiB while busy, and not by latency, which also rises on a sound disk with a hot file. The floor of 50 ms is four times a sound hard disk's, so flash beside hard disks sets nothing aside.
Flash that has fallen to a hard disk's speed is therefore not caught, and only lowers the cache's rate. This rule has been run only against simulated calls.

On a real grid with three disks, 16 slots read 48 files four times over while one disk was frozen, and again while another turned empty and read-only. Every job's checksum was right, and the origin sent exactly the 20 and the 26 files that those disks held.

Saves still lie on one disk. Spreading them is left to do.

## Flash

It holds copies, so its loss costs no fetch and its evictions need no leave. Moving files there would add its size to the cache's, a few percent, and was not built. Copying on a second read was not built either: the first crowd would still meet the hard disk, and the ranks already say what comes next.
Records are copied as they are, with no encryption.

With the real planner, one modelled disk and flash that was empty at first, six tasks over 48 files took 81% of their bytes from flash (one run). No run has had flash smaller than the work together with the real planner.

## The rate

| Option | Outcome |
|---|---|
| Time the disk with a probe | Not built. The answer depends on the size of the reads, by 17 times on a hard disk, and on what is in memory. |
| Bytes over the time with any call out | Not built. Flash under a light load would seem several times too slow, and the planner would believe it. |
| **Bytes over that time, weighed by the calls out, up to eight** | It errs high until readers queue, so it holds no work back by mistake. |

With 16 streaming jobs on the modelled disk it said 153 MB/s, and `grid --check` gave its warning. The price is that an idle cache cannot be called too slow before the night begins.
It is a warning, and not a failure, because upgrades wait for the check to pass.

## The exact rules in release 0.7

### Many disks

`--disk DIR[=SIZE]` may be repeated, and `--size` is then the size of each that names none. `--dir` keeps only the cache's identity and a few small files, unless it is named as a disk too,
which is how a cache that gains disks keeps its blocks and saves. Each file lies on one disk, chosen by rendezvous hashing weighted by size, and each disk has its own index and evicts by itself.
Disks may be added, removed, renamed or reordered at a restart. Only a removed disk's files are fetched again.

Saves and parts lie on one disk, within their share of that: the first that has some, or else the first. A file larger than its disk passes through it.

### When a disk fails

A failed disk is set aside: the leader is told that its files are cold, and they are fetched onto the other disks as they are needed. `tess grid --check` names it.
When it returns it keeps those that were not.

| A disk is set aside when | Until |
|---|---|
| Writes have failed for a quarter of a lease | A trial write succeeds. |
| A call has not returned for half a lease (at least 10 s) | It does. Readers that wait there move on. |
| It keeps failing to read a block that was just fetched | Two leases have passed, and twice as long each time that it fails again. |
| It is far slower than the region's other disks | It has rested, and a trial write is quick. |
| It has not loaded 30 s after the start, and another has | It has. |
| It cannot be opened at the start | The next start. A replaced disk also needs one. |

### Flash

`--flash DIR[=SIZE]`, which may be repeated too, holds further copies of what the plan says will be read. Each disk copies to it what it holds of pinned files, and then of those that are needed soon,
in the order in which the leader named them. When flash is full of such files, the next waits until one is done with. Readers use flash for every block that it has.

Flash never has the only copy, does not count toward the cache's size, and evicts without asking the leader. If it fails, readers go to the disks, and nothing is fetched again.

### How fast a cache can serve

A cache divides what it has served in about the last half lease by the share of its busiest part that this took, and tells the planner the result.

| Part | Is in full use when |
|---|---|
| Disks, or flash | Each has eight calls or two sweeps under way. |
| Cores | All are busy. Serving is charged at most 2 s a GB, since filling and saves use them too. |
| Network | It sends at the sum of its cards' speeds, if all state one. |

The figure errs high under a light load, and is right once readers queue. After a start it is the network's speed, or unknown, until the cache has served a little.
`tess grid --check` warns, and still passes, when a cache has lately been over 80% in use and more than a tenth of its region's busy cores wait for data:

```
region r0's caches are too slow for its slots: 11 of 16 busy cores wait for data, and r0-cache-0 can serve no more than 153 MB/s; add flash, disks or caches
```
