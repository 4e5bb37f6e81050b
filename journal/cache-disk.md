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

`docs/caching.md` has the start with a million files and the rate from disk. A seeded test cuts, zeroes, removes and rolls back files between restarts, and demands right blocks
and the size limit throughout.

Not measured: the index at 50 TB, where its 1.6 GB must be read at each start. Recency of use is not saved, so after a restart eviction within a rank starts from the index's order.
