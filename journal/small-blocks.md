# Blocks of 16 KiB

## The problem

A NanoAOD's baskets are 10 to 32 kB, and a read fetched every 64 KiB block that it touched. An independent model tester computed 2.2 times the bytes of 33 typical columns,
on the link and again in what the caches serve. Files' hashes had to stay, 30 PB could not be hashed again, warm caches had to stay warm, and release 0.6 had to run beside the new one.

## Which size

Bytes touched over bytes wanted, in a 419 MB file with a real NanoAOD's 947 branches and synthetic values. These three rows are computed from its baskets.

| Block | 33 columns | 6 columns | A block's whole proof on disk, in a 2 GB file |
|---|---|---|---|
| 64 KiB | 2.27 | 4.17 | 0.8% |
| **16 KiB** | 1.38 | 2.05 | 3.5% |
| 4 KiB | 1.10 | 1.27 | 16% |

16 KiB is also the least that fills AVX-512's sixteen BLAKE3 lanes. A cold `tess.map` of the 33 columns over eight such files then fetched **1.39** times its columns from the origin, and was served 1.44 times (one run).

Two sizes at once, large for whole files and small for columns, were rejected on paper: a file that one task stages whole is read by column by the next, and would be served at 2.2 again.

## What keeps whole files from paying

| Would have cost | Answer |
|---|---|
| 3.5% more bytes to every reader | A record encrypts the proof's fresh part with the data, and the rest apart. Only a reply's first record is sent whole, so the wire carries 0.5% more than the data, where it carried 0.8%. |
| 17 parent hashes for each block | The verifier remembers the last block's path, and hashes only up to a node that it has established: one parent on average. |
| Four times the system calls | Blocks are read, written and delivered 16 at a time. A reader decrypts them into one buffer. |
| New trees at the origins, four times as large | Trees stay as they are. The origin reads the 64 KiB, and gets the two lower levels from hashing it, which it did anyway. So the archive is still read at 2.2. |

[The byte path](byte-path.md) has the processor time. What whole files do pay is 2.7% more disk. A cache now tells the planner of 1% less room, which moved `night` in the virtual-time table from 1.33 to 1.35 of its bound, and left its divisible form at 1.19.

## The index

An extent grew from 2 bytes to 4, and can now cover a segment. `BenchmarkLargeIndex`, 50 TB, one run each; the earlier figures are from [the cache's disk](cache-disk.md).

| Held | Heap before, MB | After | Start before, s | After |
|---|---|---|---|---|
| Whole files | 117 | 84 | 0.45 | 0.48 |
| A tenth, in runs of 512 KiB | 870 | 1,167 | 4.8 | 1.7 |
| A tenth, in runs of 64 KiB | 2,240 | 3,909 | 12.8 | 12.0 |

The 33 columns lie in runs of 69 KiB, so the last row is the real one for a cache that holds nothing else. Lone blocks are the worst case, at 280 MB a TB.

## What 0.6 stored

| Option | Outcome |
|---|---|
| Convert each segment on first use | Rejected. It grows by 2.7%, and a full cache would evict for that in the middle of an upgrade. |
| Decrypt and seal again on every read | Rejected. It would more than double the cost of serving the hottest files, which are never evicted. |
| **Leave them, and let readers take both kinds of record** | They had to anyway, from a cache of 0.6. Only a record at a range's edge is cut down. New blocks go after the old ones in the same file, and a damaged old place is left void. |

## Fetching once from an old origin

It sends only 64 KiB, so four sparse readers could each have had the same block sent. A request for part of one is therefore worded so that 0.6 refuses it before sending anything, and the cache then widens its runs.
The first form of that still sent one block twice in a test: a widened run took what a refused run, still in the table, had left of a block. A widened run now waits for those.

Real processes of both releases, in all eight mixes of an origin and two caches, with a cache joining midway and readers of both releases, gave right bytes and not one extra from the origin.
Nor did upgrading caches that held scattered blocks.

The replay's check of P4 counted in 64 KiB, and would have let a block come four times. It now counts in 16 KiB.

## The exact rules in release 0.7

A file's id is its BLAKE3 hash, the one `b3sum` prints. BLAKE3 is a Merkle tree, and each 16 KiB block is one of its subtrees,
so a block comes with a proof of 32 bytes for each doubling of the file. A run of blocks carries one whole proof and then two hashes a block, on average.
The origin keeps the tree down to 64 KiB, so it reads its archive in pieces of that size, and sends only the blocks asked for. Files may have up to 64 TiB.

| A block is checked | By | If it fails |
|---|---|---|
| as it enters a cache | its proof | The next origin is asked. |
| each time it leaves | a CRC-32C that also covers its file and number | It is dropped and fetched again. The reader only waits. |
| by the reader | AES-GCM, then its proof | The reader asks again, and fails after five rounds of the caches. |

The catalogue learns a file's hash when an origin first reads it. A job bound before then takes that origin's word for the
hash. A cached copy that later disagrees with the catalogue is dropped. A restore of a backup alone drops the hashes that were learnt after the backup. So for a file that was
unread in it, a cache uses no copy until an origin has hashed the file again and the restored log has that hash.
