# Parked outputs after a cut, and writers on thin links

## The problem (5321)

On [8,008 real slots](where-the-time-goes.md#what-stands-in-the-way-now), a region with one store had 1,801 outputs parked when its cut ended. Half had committed 97 s later, and the last after 367 s.
They were 135 MB, later outputs were 143 MB, and the link could carry both in 132 s. Half of the parked ones had under 6 kB.

## The causes

We had blamed new outputs for going first. Real servers in virtual time showed two other things.

- **Many crossed twice.** The region's store keeps an upload for which it finds no second store, and repairs it once the centre answers. Meanwhile a relay carries the parked copy to that store, which sent it on again. The real store sent about 360 MB for those 278.
- **They went in the order of their jobs,** so a histogram waited behind skims.

## What each change gains

Here 24 outputs of 400 kB and 40 of 2 kB are parked behind 200 kB/s, which needs 48 s for them. Each row adds to the one above, and has one to three runs.

| | The small have committed | All have | On the link, over their bytes |
|---|---|---|---|
| Before | 75 to 77 s | 75 to 77 s | 1.55 to 1.61 |
| A copy that may have been overtaken first asks the peer to vouch for its own | 61 s | 61 s | 1.24 |
| The relay's 16 carriers take the smallest next | 56 s | 56 s | 1.14 |
| Only the head of that line waits for the link | **25 to 34 s** | **57 to 61 s** | 1.19 to 1.25 |

The third row gained nothing, since the first 16 were large and each small one then queued behind them for the link.

To vouch, the peer checks its copy and then takes it from its own disk just as if it had come again. So a receipt means what it always did, and a spoiled copy is replaced. A store of 0.8 refuses, and is sent the bytes.
That costs a round trip, and only for an upload that the store already had or a repair that has waited for its turn. One to three of the 24 still cross twice, when both ways send them at the same moment.

The kept test counts the bytes that the store sent: 0.88 to 1.00 of the outputs' in ten runs, and 1.30 to 1.42 without vouching. Its first form counted the link's bytes, and failed once at 1.45, which we put down to lost packets.
That was a wrong guess: the simulated link does not count what it drops. The store's count misses what a relay sends straight to the centre, which was five outputs of the 24 in one traced run. Four crossed twice in that run.
In 20 more runs the link carried 1.13 to 1.36 times the outputs' bytes. So the test guards the vouching, and does not show that each output crosses once.
Turns for deliveries and for parked outputs now have tests too.

## Small outputs that cannot be carried (5780)

A second reader, a model, found that smallest first could starve the rest. An output that fails comes back after a twelfth of a lease, and a try on a silent cache takes a twentieth.
So five such small ones on a thin link, or 80 on any, took every turn, and after a lease with no headway the leader would run all the parked jobs again. The line now goes by failures first, and then by size.

## Not kept: telling the planner

The leader could count parked bytes toward the region's way out, and so hold new writers back. With 48 parked outputs and 48 more jobs, the median parked one took 153 and 157 s, against 173 and 200, and the task 233 and 262 s, against 243 and 249.
That is two runs each, and no gain at the end. A full link can only choose who waits, and a new output is lost with its machine, where a parked one is on the caches. So new ones still go first.

## A region with no store gets its link (5361)

It had seemed to get half of it, as if each output crossed twice. We could not make that happen. These runs had outputs of 150 or 400 kB on links of 200 or 80 kB/s.

| Regions | Time, over the link's | On the link, over their bytes |
|---|---|---|
| One, with no store | 1.10 and 1.19 | 1.09 and 1.12 |
| One, with one store | 1.12 and 1.18 | 1.13 and 1.11 |
| Two, with none | 1.14 | 1.14 |
| One with none, beside one with one or two | 1.22 and 1.09 | 1.11 and 1.10 |
| One with none, and 16 pilots sending at once | 1.27 | 1.28 |

## Writers are judged when they are bound

`TestOutputsKeepToTheCapOfALinkThatRegionsShare` failed twice in 55 runs. A trace of its bindings showed that the way out was known to be full from the 11th job on, and that 17 to 19 more started all the same.
A job's level of writing is worked out when it is posted, which was before any output had been seen, and only the sweep renewed it. A round takes half a second, and these jobs take 20 ms.
The matcher now works the level out again before it binds a job to a pilot that limits writers. In a test whose clock stands still, 100 jobs started before, and two do now. The model's nights moved only within their noise.
