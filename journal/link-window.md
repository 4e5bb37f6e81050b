# The cache's window on the link, and the operator's cap

## The problem

A cache must fill a link of 1 MB/s or 10 GB/s, 10 or 150 ms long, without being told which. It must also keep little in flight: whatever is in the network's queues delays a running job's
read, and files that arrive side by side all unlock their jobs late.

## The window

A fixed number of parallel fetches cannot do both, and was not built. The window is twice what the link was measured to carry in the least round trip seen plus 10 ms.
While the window limits the rate it grows; once the link does, it stops. `tessbench cache fill --link-rates 125e6`, one reader, 150 ms, on a busy machine:

| | Share of the link, worst of three files | Median |
|---|---|---|
| Gain 2, runs of up to 16 MiB (4ab15b8) | 0.87 | 0.94 |
| **Gain 4 while the rate still rises, runs of up to 4 MiB** (ef51f32) | 0.91 | 0.97 |

The two changes were not measured apart. The delay came from a proxy, since that machine's kernel had no `netem`; TCP's own slow start is not in these figures.

An origin that is hashing a file holds the window while sending nothing. Its heartbeats tell that from a full link, and the run lends its share to the next file. Lending is bounded
at four windows, or an origin that is slow for everyone would get ever more requests.

## The cap

| Option | Outcome |
|---|---|
| Each cache keeps to a fixed share, by size (e8d96b3) | Simple and never over the cap. The guess was that staging spreads evenly over owners. In a replay a region of three caches ran its link at 60% and then 30% while its slots stalled, which is what two busy caches and then one would give. |
| Shares for the caches that were busy at the last probe | Not built. Files of a second or two come and go faster than probes. |
| **One cache keeps a schedule for the region** (9fe4d2d) | A request inside the region for each run. Any cache can have the whole link, and readers go before staging across caches. Caches that cannot reach each other each have the whole cap. |

Bytes that were scheduled and never came are kept as credit. Otherwise retries at a dead origin would use up the cap.
