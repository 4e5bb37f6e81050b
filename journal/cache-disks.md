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
