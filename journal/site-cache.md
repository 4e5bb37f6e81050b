# A cache at a site

## The problem

Jobs read forty times what a region's link carries, and all of that crosses some site's link. A site with a thin one stalls its slots on files that its neighbouring machine has just read.

## What it is trusted with

| Option | Outcome |
|---|---|
| A cache of the region, marked with a site | Rejected. Release 0.6 would count it among the owners, and give it files and saves. |
| A new role with the data key | Rejected. That key signs for any file and any job's saves, and would lie at every site. |
| **A new role with no key** | It fetches with its reader's capability. That it never reaches an origin or holds a save follows from that, and from no check. |

With no key it cannot judge a capability for a block that it holds. So it reads one block from the region with each new one. A request that only asks for leave would save those 16 KiB, but a cache of 0.6 has none,
and the block also brings the file's hash, which settles entries that have none or follow a restore.

It shares the region's cache's table of runs, disks and serving. The planner is not told what it holds, so work is not steered to a site for its cache, and a site's link is planned as if it had none. That is left to do.

## Passing it by

A dead one is easy. For a slow one a fixed floor will not do, since a full site link makes every read slow, and going round the cache then makes it worse.

| Rule | Outcome |
|---|---|
| After a second of slow waiting, send reads to the region, and compare | Failed its test in two runs of three. Twenty readers add up a second in one hiccup of 50 ms, and all left: the file crossed 8 to 10 times. |
| **After 2 s by the clock as well, time 1 MiB from the region, and leave only if that is three times as fast** | Passed six of six. Under the race detector the sample itself was sent, so the test of exact bytes now reads from the site's cache directly. |

Reads that the region itself had to fetch are not counted, so a slow origin does not count against the site.

On a real grid, three pilots in turn read twelve files, which crossed to the site once. Jobs then ran with the cache frozen, and killed. All read the right bytes, and the origin sent each file once.
It has not been run behind a shaped site link.

## The exact rules in release 0.7

It listens on port 7447, for the site's pilots, and calls the matchmakers and the region's caches. It takes `--disk` as a region's cache does. Several at one site share the files out by size.
Pilots find it by themselves, unless they or their relay are of release 0.6. Restart it if its site moves to another region.

### What it can and cannot do

It reads from the region as a job does, with that job's own capability, and holds no key that any server takes. So it cannot reach an origin or a store, reads only the files that the site's jobs are given, and takes no saves.
It serves a capability only after the region has sent it one block with it, and asks again within a lease. That costs the site's link 16 KiB for each file, job and lease.

Blocks are proved as they enter it and again by the reader, so P3 holds. Its misses go to the file's owner, so P4 holds too.
It evicts the least recently used, and the planner does not know what it holds.

### When it is passed by

A reader goes on at the region's caches, from the byte that it had reached.

| The site's cache | It is tried again |
|---|---|
| Is down, is full of files being read, or has a failing disk | After a sixteenth of a lease plus eight times as long as the request took, up to two leases more, once it answers a probe. |
| Is silent, or cannot reach the region's caches, for a quarter of a lease or more | The same. |
| Is far slower than the region's caches. The pilot finds that out by reading up to 1 MiB from them. | After 24 s, and twice as long each time that it is still slow. |
| Is draining | When it is resumed. |

`tess grid --check` warns of one that is down or has a failed disk, and still passes. Its metrics are a cache's, and `tess_cache_region_bytes_total` counts what it has fetched.
