# 6105 and 5602: a cache left half of its link idle

**Found by** CI, where a test failed in about one run of 40. An independent model tester found the cause.

**How it showed.** When only one of a region's caches had files left to fetch over a long route, it took half a minute or more to fill the link.

**Cause.** After a loss, TCP held back the cache's one or two connections. A further one was opened only when each of n had n × 256 kB asked of it, and the window follows the rate that they give, so it seldom got there.

**Fix.** While runs wait and the cache gets less than 0.75 of its region's cap, 128 kB on each connection is enough to open another, up to eight for a server.

These are the shares of the link in 40 runs of the simulated test, which demands 0.6. None of these runs failed it, and the tester had seen two failures in 43.

| When 128 kB is enough | Least | Median | Most | Runs below 0.7 |
|---|---|---|---|---|
| Never, as before | 0.63 | 0.71 | 0.83 | 16 |
| Always | 0.71 | 0.74 | 0.80 | 0 |
| Below the cap, while replies meet a queue | 0.61 | 0.72 | 0.80 | 7 |
| **Below the cap, while runs wait** | 0.71 | 0.75 | 0.79 | 0 |

These are from `tessbench cache` on real sockets with CUBIC and 150 ms. Each is the median of three files in one run, on a busy machine, so 0.02 may be noise. `fill` sets no cap, and the chosen rule then changes nothing, so it was also run with one.

| Share of the link | Before | Always | Chosen |
|---|---|---|---|
| `fill`, 1 MB/s | 0.936 | 0.906 | |
| `fill`, 12.5 MB/s | 0.970 | 0.969 | |
| `fill` with a cap, 1 MB/s | 0.927 | | 0.946 |
| `fill` with a cap, 12.5 MB/s | 0.969 | | 0.965 |
| `stage`, 1 MB/s | 0.952 | 0.948 | 0.962 |
| `stage`, 12.5 MB/s | 0.973 | 0.977 | 0.980 |

"Always" was dropped for its first row. Links of 125 MB/s were not run. There a window has about eight connections or more anyway.

**Test.** `cache.TestAFewMoreConnectionsAreOpenedOnlyWhileRunsWaitOnALinkWithRoom`, and `TestALinkIsFilledThoughItsCachesRequestsAreSlowToGetOut`, which is unchanged.

**Cost.** Up to eight connections from a cache to a server, where there were two or three. A cache knows only its own rate, so it opens them too when its peers fill the link.

**Still open.** A region with no cap keeps the old rule.
