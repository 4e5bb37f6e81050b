# Filling a link while its caches serve

## The problem

On [8,008 real slots](where-the-time-goes.md) links carried 42% of their rate while the slots were busy. That run's logs clear the new leader: a region's intake rose to 89% in the same 15 s
in which its last cache's network card ceased to be full, at 450 s in one region and at 525 s in another, under one leader.

## The questions for many machines, written before the runs

One machine's shaper gives each connection its own turn and drops nothing, so it cannot show what a full card does to small requests.

1. In which step does a fetch lose its time while the card is full, and does covering the lag of requests fill the link? One of two like regions keeps the old rule, on 2,004 slots and 27 machines.
2. What does the leader spend four cores on?
3. What do commits wait behind after a cut?

After two runs on 27 machines, these need the 8,008 slots of the first study, since there the limit is that of seven regions and 49 caches:

4. With cards that queue and drop nothing, as real ones do, how far is the model from a real night?
5. On the first study's own rig and folder, what has become of its 2.00?

## The cause

A cache's requests leave by the card that serves its readers. While that is full they wait in its queue, as do its questions to former owners and its bookings with the cap's keeper, whose cards are full too.
The window was a gain times the rate times the *shortest* round trip, and any more delay was taken for a queue on the link, which lowered the gain. So it fell to its floor of 192 kB just when it had to grow.
The planner's depth of orders came from the same round trip, and was 0.4 s of the link. The election only came when the cards were fullest.

The first run had the new metrics. These are one region's five caches under the old rule, from 15 to 240 s, with a link that could give each 2.25 MB/s:

| Fetched, MB/s each | Time waiting for the window | For peers | For orders | A run's booking | Its way out | The route | The server and the way in |
|---|---|---|---|---|---|---|---|
| 0.7 to 0.8 | 32 to 71% | 18 to 35% | 3 to 23% | 63 to 139 ms | 86 to 136 ms | 20 to 43 ms | 70 to 142 ms |

**The rig made it worse than a real card would.** Its cap drops what exceeds it. With packets of 60 kB and some 200 readers, TCP cannot send little enough, so a fifth of even the smallest requests were lost, and waited for a timeout.
A real card pushes back and drops nothing, but a plain queue still holds requests for hundreds of milliseconds at these scaled rates. We call the two *a dropping cap* and *a card*. The old rule got 54% of the link behind a card too.

## What was changed

| Change | Why | Gain by itself |
|---|---|---|
| Servers stamp when a request reached them. The time before that is the *lag*, which the window covers. Only the time after it lowers the gain. | A request that is slow to get out leaves the link idle, so more are needed. One that meets a queue beyond the server's door calls for fewer. No clocks need agree, since only changes count, and those are bounded by the round trip. | With the next row: 3.5 became 4.6 MB/s of 11.25, and after the election 4.0 became 6.5, in twin regions. That first form covered the lag once or twice. |
| Former owners are asked together, and once for an order. | They were asked in turn, again each second, while the order held up those behind it. | Not measured alone |
| The lag counts as the round trip does, at a gain of 2 to 4. Orders go twice the slowest cache's lag deeper for each round trip. | Requests leave a full card in bunches, and the bunch's own wait at the archive lowered the gain. Caches waited for orders 30% of the time. | Behind a dropping cap, 4.6 became 8.6 in the first minute. Behind a card it was 10.1, and **plain TCP gets 10.1 there.** |
| Bookings share one connection. | Each new one cost handshakes, which lengthened the lag, which widened the window. | In virtual time, 0.65 to 0.79 of the link became 0.74 to 0.80. |
| A heartbeat also times the lag. | Behind a busy archive nearly every reply begins with one, and the lag stayed as it had last been. | Not measured alone |

`TestALinkIsFilledThoughItsCachesRequestsAreSlowToGetOut` delays all that caches send by 300 ms, in the real servers and virtual time. A task used 0.18 of the link before, and now about 0.77, with its start and its end.

**Costs.** A reply has one more header. While requests lag, up to one lag's worth of the link waits at the cap or in the link's queue, and the planner commits to orders some seconds earlier. Without lag nothing changes.

**Not built.** A cache could pace its readers so that its card never fills. That would cure the dropping cap at its root, but needs a controller on the serving path that must tell its own card from one site's link.
It gains nothing behind a real card, so we left it. A window that covers the lag only once at the least gain leaves no queue, but it failed the test above on its one try, as the chosen one then sometimes did too; it was not pursued.

## Sound caches stepped aside (5107)

All eleven in the first study did so because they fetched far more slowly than their peers, which was the lag. Now a cache whose requests lag, and that sends at least a quarter of what its peers' samples get, is busy and stays.
A slow card sends little, and a slow way in has no lag, so both are still found. A peer whose own probes arrive gets four tries before it is taken over, and not two; the cost is that a path which fails one way takes twice as long to be gone around.
One cache did step aside on 27 machines, rightly: its host withheld 70% of its cores.

## Copies crowded out commits (5108)

After a cut, each of a small region's two stores had about 55 busy connections to the centre, with up to 29 MB waiting in them, on a link of 1.1 MB/s. Relays had 100 kB of news waiting among them. Copies timed out and began again.
An upload also waited two seconds for its third copy, which is just when its pilot looks for a faster store, and so sent samples and rivals over the same link.

Repairs, deliveries and parked outputs now take turns, with half a second of the link's stated rate under way (`internal/data/crossing`). Second copies are counted and never wait. An upload skips the wait for a third copy that would not fit.

| In virtual time: 96 outputs of 150 kB, 100 kB/s | All committed, after the cut | A new task of 1 s | Sent over the link by then |
|---|---|---|---|
| No turns | about 250 s | 5.5 to 6.8 s | 28 MB |
| Turns alone | 207 s | 1.7 s, on a link that had emptied | 21 MB |
| And no wait for the third copy | under 6 s | 1.8 to 3.1 s | 0.9 MB; the copies follow |

We first meant to steer by the round trip, as lanes do. But staging lengthens that from the other direction, and would have held every long link to one transfer. A link with no stated rate therefore has no turns.

## The runs on 27 machines

Both were of `generate real-night 77102 DIR --scale 2 --regions 3 --length 2 --data 0.15 --quick-content`, without its two throttles. Hosts withheld up to 70% of some machines' cores.

| Run | What it showed |
|---|---|
| The old rule in one region, and the first form of the new in its twin | The tables above. It was stopped at 430 s, and nothing was checked. |
| The new rule, with cards in one large region and dropping caps elsewhere | It finished at **1.70**, where the model gives 1.38, and 1.53 with `--goodput 0.9`. We stopped its last look too soon, so some 3,500 outputs were never fetched, and **the checker's verdict was a failure for those.** |

At 2,004 slots the leader used 1.6 cores, of which its planning loop took 0.14. Most went to reading records for requests, with 0.1 each for the replay's users and for the search for stranded files. It was not in the way.

## The model

It now charges a replay two blocks for each file's description, and `--goodput` takes the share of a link that plain TCP gets, which was 0.9. Neither changes a scenario's own figures: real files are 200 times larger, and the bound counts files' bytes.
[Where the time goes](where-the-time-goes.md#with-links-that-fill) has the runs of 8,008 slots.

## A test that still fails now and then (5602)

`TestALinkIsFilledThoughItsCachesRequestsAreSlowToGetOut` failed once in CI, in 1 of 25 further runs, and in 1 of 60 on `f84c8545`. It demands 0.6 of the link, and the two failures that were kept used 0.55 and 0.56.
These are tenths of the link's rate, every two seconds, in the fastest and slowest of 30 runs:

    3 2 4 7 7 7 8 9 9 10 8 8 9 9 9 8 9 10 10 9 10 9 7 7 9 6
    3 2 4 9 6 3 8 9 9 9 10 5 9 10 10 7 5 9 3 3 3 5 7 4 4 4 4 4 4 5 5 5 5 6 1

Every slow run falls to between 0.3 and 0.5, and then climbs by about a tenth in eight seconds. We take that to be one cache that is left with files, whose window was fitted to its share of the link and grows slowly. The caches were not watched one by one.
The mend would be a window that grows faster while the link has no queue. It was found too near the release to change how links are filled, and the test is as it was.

That guess was wrong. The window was wide enough, and there were [too few connections](bugs/6105-too-few-connections.md).
