# Checking the promises under load

The replay and its checker were written by a model that wrote none of the product, from the promises' wording and the public API.
`docs/promises.md` lists what is checked. This is what the checks found, and where they themselves were wrong.

## Found in the product

| Seen | Cause | Fix |
|---|---|---|
| P4 broke in 5 of the baseline's 30 runs, by up to 4.2 times (`baseline.md`). | A cache kept the window that it had measured while being warmed over an unlimited link. On the slow link, hundreds of fetches then timed out and were sent again. The replay's warming provoked it, but any link that slows down would. | `ddc25e9`. The same scenario, seed and policy then gave 1.000 in every region, and finished. |
| With too little CPU, a night stopped for good: at most a dozen commits in 110 s on several machines. | Timeouts caused reconnections, takeovers and staging again, which took more CPU. | Back-offs in pilots, and `e323e65` in caches. |
| Sound jobs lost tries: 35 attempts in one small night. | The signal for a save reached a restarted program before it had a handler. | `13a024e` |
| P6 broke in a full-size night on a quiet machine: 7 of 685 interruptions cost up to two intervals. | In the rush at time 0, some 540 programs were killed by their first save signal and rerun with twice the interval. Only an exit 85 reset that, so those that save on a signal kept it for life. Small nights have no such rush. | `13678f8`: the first save restores the interval. The next full-size night had 1 in 680, lost within its one longer interval. |
| 7 to 18 sound jobs failed in each of the first 12 runs of the final check. | The machine was so short of CPU that programs took over 2 s to start. Killed by the signal to save, they were blamed for having no handler. | `3b0db46`: 30 s to start, and no `--save-signal` meanwhile for a program without a handler. |
| A link ran at a third to two thirds of its rate while its region's slots were stalled. | Each cache kept to its own share of the cap. | `9fe4d2d` |

A wrong guess about the first: that a slow transfer looked silent only because TLS delivers 16 kB at a time. The trouble was how many transfers there were.

## The final check

`faults` seeds 1001 to 1020 and `storm` 1001 to 1004, all new, twelve at a time on 32 cores. That was meant to save time, and put the load
average near 1,000, which found the last bug above. On `6b3f270` the first twelve all failed for that one reason, and the others were
stopped. On `3b0db46`, with the same seeds and settings, all 24 passed, with 20,204 commits. The first attempt had the test suite running
beside it and the second did not.

**Open:** in those runs 25 of 2,629 interruptions cost more than one save, up to 8 s at an interval of 0.6 s. Of the three worst, two
programs had been asked to save too seldom or never, so their pilots were presumably starved. The third had saved 14 times, moved to
another region with no fault near, and began again from nothing. Whether its saves never reached a cache, or loading them timed out, is not known.

Reading the loader showed one way for that to happen: any one cache's answer ended the search, even an empty cache's while both keepers
were slow. `15476e8` asks again when enough caches are silent to hide a save. Twenty new seeds followed; `docs/promises.md` has the totals.
Six with room on the machine had no overrun. Fourteen at once, a heavier load than before, had 5% against the earlier 1%, so that cause was not
the main one. Those 74 have not been examined. The guess is that starved pilots ask for and store saves late, while their programs only sleep and so keep pace.

## Found in the checks

No limit, seed or workload was changed to make a run pass. The checker did change, and a second model read each change:

| Change | Why |
|---|---|
| P4 became stricter (`e0209d6`). | An origin's fault had excused refetches of any block. The five fault histories recorded until then still passed. |
| Executions end at their pilot's kill (`5b17101`), and work done after a pause is not counted as lost (`e884647`). | Both had been reported as lost saves. |
| Two caches failing one just after the other excuse a lost save (`5876d75`). | Both copies were gone, which P6 does not cover. The reader found this too loose, since long-dead caches counted; `fa8d741` tightened it. |

The lease in replays went from 1 s to 2 s (`4804225`), because of the collapse above and not of a failed check.

`faults` lets the faults of one kind take turns, so `storm` was added to strike two matchmakers, a store, both origins, a region's relays and a
region's caches at once.

## What a replay cannot show

A killed process keeps its page cache, so power loss is left to the simulation, the disk tests and runs on separate machines. There are no full
disks, clock jumps, cancellations or removals in a replay. Corruption is not applied to a pilot's disk in `faults`, and an origin or relay often has no file
large enough to corrupt, which the report says.
