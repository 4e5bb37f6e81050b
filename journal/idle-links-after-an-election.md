# Links that stood idle after an election (5322)

## The problem

On [8,008 real slots](where-the-time-goes.md#with-links-that-fill) the links ended the night at 1.43 of the bound behind cards, and 1.61 behind dropping caps. They dipped for minutes, and we had put that down to busy caches. **That was wrong.**

## Every byte and idle second

The senders' logs of both runs give each block's time, source and region. Each block was checked against all that any region had held before it. Figures are shares of the bound, which is 44.6 GB of the links' time.

| The links' time, until the last cold byte | Cards | Dropping caps | Can tess spare it? |
|---|---|---|---|
| The cold bytes that jobs read | 0.863 | 0.863 | No. It is in the bound. |
| While one origin was down: idle, or copies between regions | 0.142 | 0.152 | No. The bound has 0.137 for it. |
| Rounding to blocks, and files' descriptions | 0.111 | 0.110 | Only in part. These files have 3 MB, and at full size [it is 0.05](links-end.md). |
| The twentieth that a full link loses to headers and lost packets | 0.054 | 0.063 | No |
| Copies from the one origin that was up | 0.032 | 0.037 | Some |
| Copies at other times | 0.108 | 0.186 | Some. Three quarters were made during the dip. |
| Fetched again, for the wiped cache, takeovers and broken transfers | 0.022 | 0.049 | Hardly |
| **Idle during the dip,** from the election to 450 or 540 s | **0.086** | **0.138** | **Yes** |
| Idle at other times | 0.018 | 0.016 | Hardly. Most of the first is half a minute in which an origin's host took 65% of its cores. |
| In all | 1.43 | 1.61 | |

Behind cards no sound cache was taken over: all nine takeovers were of the one that had been wiped. The 21 behind dropping caps were for probes that the rig had dropped, and were left.

## The cause

The leader's metric said that links waited for *room*, for 40 to 80% of the dip and never before the election. But in the model of the same folder each cache had half of its room to spare throughout.
A replay of 300 slots that printed the planner's state showed what the model lacks: **its new leader is never told what the old one had staged.**

1. Caches tell a new leader their latest orders, so that it knows what would be a refetch. It took each order for columns to be the file's lowest 64ths, so a second order for *other* columns counted as fetched again.
2. A cache's snapshot counted as a fetch for every file that a running job read, if the pilot had reported first.
3. Even one leader counted 2% too much, since columns that complete some 64th moved the ones that stood for the rest.

Past 4% a region is *frugal*, and its link takes only whole jobs, the leanest first. The leanest is often one that lacks a few columns of a file which already has an order, and a file has one order at a time.
So nothing could be ordered for it, and the link rested until that order had landed or the choice had expired. The choice stands for a quarter of the lookahead, which busy caches had stretched to 12 s. That is all that they had to do with it.

## What each change gains

| Change | Measured by | Before | After |
|---|---|---|---|
| The three counts are put right | Real processes: the share that counts as fetched again, just before and after an election | 2% and **28%**. The region stayed frugal until the run was stopped. | 0% and 0%. It was never frugal. |
| So regions are not frugal | The model of the large night: the links' end | 1.32 | 1.26 |
| A frugal link passes over a job for which it can order nothing | The same, with regions still frugal | 1.32 | 1.27 |

The replays were of `generate real-night 501 DIR --scale 0.3 --regions 2 --data 0.15 --quick-content`, with the leader's loss moved to 91 s as the servers' only fault. The first was stopped at 170 s, and the second passed the checker.
They cannot show the links' gain, since their caches were not busy. The model's runs are one each, with `--as-replayed --goodput 0.95`, a lookahead of 12 s until 450 s, and frugality forced from the election on.
The three counts were not measured apart on real processes, but each has a test that fails without it. Every row of `quick` gave the same figures as before, on two seeds.

**By this account the large night's links should end at about 1.35 and 1.48.** That only takes off the idle time, and is not a run.

## What is left

- The model still does not recall orders, so it would hide a like mistake again.
- Copies and refetches are 0.16 behind cards. [Earlier work](links-end.md) found that a planner which cannot see the future spares about 0.03 of those.
- The bound is 0.16 too kind to this rig, for its blocks and its headers.
- A link's depth of orders is shared by its caches, so one that is slower than its share could come to hold all of it. The throttled cache did not, since its own lag deepened the orders. We left that.
