# The cache's disk: a file per segment, and an index that is only a hint

## The problem

One layout has to serve a 20 MB cache of 1 MB files, a 50 TB one of 2 GB files, a million small files, and jobs that read a tenth of each
file. Every byte on disk counts against the limit, a start may not scan the disk, and a power cut may leave anything behind.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| One slab of fixed 64 KiB slots | No orphans and an exact size, but a small file wastes its slot, and after churn a file's blocks scatter unless we write the extent allocator that the file system already has. |
| A sparse file for each file | Its length says nothing of its cost, so `ls` and quotas by length disagree with the limit. A file larger than the cache could not pass through. |
| Pebble for the index | Its log and compactions take megabytes that are hard to bound, in a cache that may have 4 MiB. |
| **Segments of up to 1,024 blocks, packed in the order asked** | Costs 2 bytes of memory a block, and a sweep for orphans after each start. |

Each block is stored with its own proof, so a cache keeps no tree and any block can be checked, sent or lost alone. That takes 0.7% more disk for a 2 GB
file. On the link a run sends only the part of each proof that differs from the one before, two hashes a block on average.

Nothing is synced but the index's occasional rewrite. A block's checksum starts from its file's key and its own number, so a stale index, a block in the
wrong place and a page of zeros all look alike: a failed check, and one more fetch. Entries of the index stand alone, and loading skips bad bytes, so one
flipped bit loses one entry and not the rest of the log.

Room is claimed with `fallocate` before the fetch. Otherwise a full disk would fetch each run, fail to store it and fetch it again, at the link's expense.

## What we know

[The figures](figures-0.4.md#caches) have the start with a million files and the rate from disk. A seeded test cuts, zeroes, removes and rolls back files between restarts, and demands right blocks
and the size limit throughout.

Not measured: the index at 50 TB, where its 1.6 GB must be read at each start. Recency of use is not saved, so after a restart eviction within a rank starts from the index's order.

## Memory that follows what is held

A segment had a 2-byte slot for each of its 1,024 blocks, held or not, and reporting warmth visited every empty slot under the one lock.

| Layout of a segment | Bytes for 1,024 blocks in order | For 102 scattered ones |
|---|---|---|
| A slot for each block | 2,048 | 2,048 |
| Extents of offset, length and place (on paper) | 6 | 612 |
| Block numbers in the order of their places, and a bitmap (on paper) | 2,176 | 332 |
| **2-byte extents of up to 32 blocks, in the order of their places** | 64 | 204 |

A place is then found by adding up lengths, at most 1,024 of them. An index entry is the segment's whole layout, so the last good one wins and no entry depends on another.
A 64th of a file is mostly found lacking from its segments' counts alone, and the lock is let go about every 64 files.

`go test -run xxx -bench LargeIndex -benchtime 1x ./internal/data/blockstore`, files of 2 GiB, one run each on a machine with a load of 60 to 100. No block is on disk.

| Held | Heap, MB | Index, MB | Start, s | Telling a new leader, s | A reader's longest wait, ms |
|---|---|---|---|---|---|
| 2 TB, every tenth block, before | 644 | 631 | 2.4 | 1.9 | 1,900 |
| After | 91 | 81 | 0.39 | 0.04 | 0.3 |
| 50 TB, whole files, before | 1,608 | 1,578 | 16.5 | 0.07 | 36 |
| After | 117 | 100 | 0.45 | 0.10 | 0.6 |
| 50 TB, a tenth of each file in runs of 8 blocks | 870 | 699 | 4.8 | 1.5 | 4 |
| 50 TB, a tenth in single blocks | 2,240 | 2,026 | 12.8 | 2.2 | 20 |

The last two were not run before: by proportion they would take 16 GB and hold the lock for 10 s a page. What is left is about 100 bytes a segment, so files of which a hundredth is held
cost more for each byte. Such a cache also has 7 million files in one folder, which no run has tried.

## Half a file fetched again

A test that fills a cache with files that just fit failed now and then on two busy cores, with one segment fetched twice. A cache frees room for what its link could bring in the next few round trips. A
busy machine makes loopback look like a long, fast link, and the last read then evicted for blocks that nobody had asked for. Several hundred runs did not fail, but logging showed the estimate at its
limit in many, and forcing it there gave the same message every time. The fault was the cache's: a reader now frees no more than the rest of its request.

## The exact rules in release 0.7

A file is stored in segments of 64 MiB, or less in a cache under 1 GiB. Each is one file under `segments/` with only the blocks that were
fetched. Blocks are never synced, and `index` is a hint: after a power cut, whatever fails its check is fetched again. At a start
the cache loads the index and serves, and meanwhile removes files that the index does not know. After a crash it stores no new block until that is done. Memory is about 200 bytes a file, 100 a segment, and 4 for each run of blocks that is held.
Each block lies with its whole proof, which adds 3.5% to a file of 2 GB.

A cache has at most 64 reads and 64 writes out to each disk, or twice its cores if that is more. Other readers wait in order, with heartbeats, even for blocks that are in memory.

So that a hard disk streams, a long range gets its room in pieces of up to 32 MiB, and a read of 512 KiB or more is loaded in **sweeps** of up to that length, two at a time.
A disk that has proved faster than about 400 MB/s gets none. Sweeps shorten to 1 MiB as needed to keep all readers' within a quarter of the machine's memory. Columns are too scattered for that, and need flash.

Room on disk is claimed before a fetch. If the disk is full, the cache shrinks by an eighth for a minute, by evicting as usual.

Changing `--size` keeps the blocks, unless it shrinks a cache to under a quarter of its first size and under 512 MiB.
