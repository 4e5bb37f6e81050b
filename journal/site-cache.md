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
