# The cache's window on the link, and the operator's cap

## The problem

A cache must fill a link of 1 MB/s or 10 GB/s, 10 or 150 ms long, without being told which. It must also keep little in flight: whatever is in the network's queues delays a running job's
read, and files that arrive side by side all unlock their jobs late.

## The window

A fixed number of parallel fetches cannot do both, and was not built. The window is a small multiple of what the link was measured to carry in the least round trip
seen plus 10 ms. While the window limits the rate it grows; once the link does, it stops.

The first benchmark delayed byte streams in a proxy, and said that the job was done: 0.97 of a 125 MB/s, 150 ms link (ef51f32). That left TCP out. With packets delayed and dropped
instead, the same design got under 0.6, while eight plain TCP streams got 0.93. Share of that link with CUBIC, for a 20 s file from an idle link and then for later ones:

| Design | First file | Later files | What we saw |
|---|---|---|---|
| HTTP/1.1, a connection for each run (9fe4d2d) | 0.54 | 0.60 | Our reading: each connection idles a round trip between runs and needs several for one, so a gain of 2 never opens the window. |
| The same, with the gain rising to 10 while replies meet no queue (ddc25e9) | 0.50 | 0.61 | Over 40 connections, some with congestion windows of a few packets. The rate swung between 1% and 95%. |
| HTTP/2, a few connections kept busy, short runs (25be1b9) | 0.66 | 0.89, 0.93 | Steady at 100%, with dips that we put down to one late run stopping the reader's read-ahead. |
| **The same, reading far ahead past a late run** (190de0d) | 0.85 | 0.95 to 0.97 | |

All are single runs on a machine whose other load varied, and the last had the least of it, so the last step is not established. BBR got 0.76 and then 0.89 at 25be1b9. With a 30 ms router queue, where eight
plain streams got 0.86, HTTP/2 got 0.35 to 0.81 and was not improved further. Smaller gains and more connections could not be told from the noise.

## A window that stayed open

Replays broke the fetch-once promise in 5 of 30 runs, by up to 4.2 times, with no fault: the same blocks were sent again every 15 to 35 s. Each transfer was judged alone, by whole TLS
records, and with enough of them on a starved link all looked silent. Judging a run by every byte from its server (ddc25e9) ended the refetching, but one region still had 11 MB in flight on a 240 kB/s link, and
starved the others of the origin.

The first guess, that blocks arriving in a bunch passed for a high rate, led to longer samples, which could only make an old rate last longer. The second was that the caches had been warmed over an unlimited link and remembered its rate.
Now the rate is counted at the sockets and fades with time, idle or not (25be1b9). The same replay then had under 0.2 MB in flight for each region, and 1.000 origin bytes for each distinct one.

## What the window costs in memory

A 20 GB job over loopback peaked at 324 MB in the cache, where the baseline (2405c8d) had 86. The first fear was a leak, but twelve jobs on a 3 GB file peaked at 111 MB and two at 104.
The same file through a 2 GB cache, in place of a 300 MB one that limits read-ahead to 37 MB, gave 304. A 1 TB cache that was starved down to 0.1 GB/s gave 93. These are single runs.
Our reading, with no heap profile taken, is that HTTP/2 buffers what is in flight when the link outruns the cache. The window's 2 GiB limit would then be what bounds it. A fast fill into a large cache was not measured.

## Waiting origins

An origin that is hashing a file holds the window while sending nothing. Its heartbeats tell that from a full link, and the run lends its share to the next file. Lending is bounded
at four windows, or an origin that is slow for everyone would get ever more requests.

## The cap

| Option | Outcome |
|---|---|
| Each cache keeps to a fixed share, by size (e8d96b3) | Simple and never over the cap. The guess was that staging spreads evenly over owners. In a replay a region of three caches ran its link at 60% and then 30% while its slots stalled, which is what two busy caches and then one would give. |
| Shares for the caches that were busy at the last probe | Not built. Files of a second or two come and go faster than probes. |
| **One cache keeps a schedule for the region** (9fe4d2d) | A request inside the region for each run. Any cache can have the whole link, and readers go before staging across caches. Caches that cannot reach each other each have the whole cap. |

Bytes that were scheduled and never came are kept as credit. Otherwise retries at a dead origin would use up the cap.

## Staging at 150 ms, and from a slow source

On many machines, a 150 ms link carried 55% of its rate, though one reader fills 97% of such a link. `tessbench cache stage` reproduces it: 100 files of 2.5 MB to three caches over a 12.5 MB/s link with
delayed packets, and the matchmaker beyond it. One run each unless a range is given, on a busy machine, so the first column is noisy.

| Build | Files already hashed | Files that are new to the origin |
|---|---|---|
| 5283ddd | 0.26 | not recorded |
| Its caches, and 1.1 s on order in place of 0.4 | 0.82 | 0.88 |
| The new caches, and 0.4 s | 0.57 | 0.29 |
| The new caches, and 1.1 s | 0.93 | 0.95 |
| **The new caches, and the new planner's 0.2 s plus six of the round trips that they report** | 0.96 (0.95 to 0.96) | 0.93 (0.93 to 0.97) |

So the lookahead was the cause. An order takes several round trips to become bytes and news, the link idles meanwhile, its measured rate falls, and the next orders are smaller still.
Telling a run to come back when its file is hashed at first made this worse, 0.20 against 0.26 timed over the whole task, since the refused runs held the window for a round trip. On a long link a cache now waits for the hash before it asks.

A source whose path is slower than the link used to hold the link at that rate in two ways: a cache took orders strictly in turn, and runs were admitted in order, so the slow source came to hold the whole window.
Now each source has its own turn of orders, and the one with least in flight is admitted. In virtual time, beside a source with 5% of the link's rate, staging used 0.05 of the link with admission in order and 1.00 with this.
Letting the cache itself switch from a slow lender to the origin was not built: it cannot know whom else the origin's egress is needed for, or that the region has had the file from there before.

Real processes, a 10 MB/s link, 150 files that another region holds behind a throttled proxy, and an origin with a cap. The new build has the new planner too, so these do not separate the two. One run each.

| The path's and the origin's share of the link | Possible | 5283ddd | New |
|---|---|---|---|
| 0.45 and 0.3 | 0.75 | 0.45 | 0.73 |
| 0.45 and 0.55 | 1 | 0.54 | 0.78 |
| 0.45 and 0.8 | 1 | 0.78 | 0.80 |
| 0.2 and 0.6 | 0.8 | 0.53 | 0.62 |

The planner stops adding sources once 0.7 of a link is covered. Where no path is slow, staging side by side changed nothing beyond the noise: 1.49 against 1.56 times the bound on one `stampede`, and 1.63 against 1.53 on one `split-inputs`, with the old planner on a saturated machine.

## The exact rules in release 0.7

A cache measures its rate over the link and the round trip, and keeps in flight two to four times what the link carries in a round trip (the longest among the servers in use) plus
10 ms, and at least 192 KiB. Runs are of 10 ms, up to 4 MiB, over as many HTTP/2 connections as the window needs. Readers have such a window to
themselves. Staging gets what they leave of one. It takes each source's files in the order given, and sources share the window, so a slow one leaves the link to the others. A file that its origin is still hashing, or waiting for, leaves the link until it is ready.
Up to 128 files are staged at once, or 4,096 with those whose archive has stalled, which the leader is told of.
The measured rate fades within a few dozen round trips, so after a pause the window opens again from its least size.

Under a cap the window also [follows the present delay](full-links.md#a-window-that-remembered-a-shorter-route).

A slow transfer is left alone, unless another server does far better. A run is given up when its origin has sent this cache nothing for a quarter of a lease (at least 3 s, doubling
on retries), or only heartbeats for three times that: ten times, if no other origin is left to ask.

If the operator has set the region's `link`, the first of its caches by name schedules every run under that cap, readers' first, and what the region lends under the same cap outwards.
Any cache can so have the whole link. Caches that cannot reach each other each keep to the cap alone.
