# Learning what caches and sites deliver

Figures are simulated, on seeds 1 to 10 of `real-night` at 1,000 slots with [kept inputs](kept-inputs.md), unless they say otherwise.

## The problem

The rules for full pipes need a rate. A cache measures only its own hardware, so those that a replay limited to 3.5 MB/s reported 4 GB/s, and a site has none unless the layout says so.
The model had been telling the leader both. By itself that was worth little, but a pilot's kept inputs go to other tasks only while a pipe is full.

## The options

| Option | Outcome |
|---|---|
| An option on the cache | An operator would have to know, and the limit may be a switch or a neighbour. Not built. |
| The cache counts the time that its writes block | One slow site would make the whole cache look full, and the model could not run that code. Not built. |
| **The leader adds up what jobs fetch and wait** | Pilots already report both. Readers that share a server each get what it has to spare, so its limit is the total, and one reader's rate more. |

| The leader knows | 90% done, over the bound | Stalled | Served over read |
|---|---|---|---|
| Nothing | 1.112 | 18.6% | 1.11 |
| What it learns of sites | 1.069 | 14.0% | 0.98 |
| Of regions | 1.076 | 14.4% | 0.99 |
| **Of both** | **1.072** | 14.0% | 0.98 |
| Of both, and a site counts only if its readers get half of the region's rate or less | 1.068 | 13.9% | 0.97 |
| Of both, and a jam leaves slots idle | 1.064 | 12.9% | 0.98 |
| The true rates, with no jams | 1.072 | 13.7% | 0.97 |
| The true rates | 1.066 | 12.4% | 0.96 |

So it need not find out which pipe is at fault. When the caches are full every site learns its share of them, which steers work just as well.

**A learned limit holds no slot.** A job that reads in small steps waits for round trips, which looks just like a queue. On paper, a jam would then admit a sixth of the slots, measure a sixth of the rate, and stay there.
Steering cannot do that. On later code, jams gained nothing: 1.063 with them and 1.062 without, over twelve seeds. They were not compared at 8,000 slots, where they once mattered.

Archives needed nothing new. Each link already learns the pace of each source.

## On real processes

A replay of `heavy-night` at 100 slots was asked every five seconds for a minute.

| Region | Its caches' true limit, MB/s | Learned |
|---|---|---|
| Large | 10.5 | 11.0 to 12.2 |
| Large, with a cache wiped meanwhile | 10.5 | 13.6, and then 8.4 to 10.9 |
| Small | 3.0 | 3.1 to 3.7 |

One earlier look, in the first wave, found 17, 16 and 4.9. It errs high because a fetch ahead of a step is no wait, and it rises at once but falls by halves.

## The link's rate in `tess grid`

That was the sum of each cache's last rate, each over its own period. Caches that took turns added up to double, and a dead one's rate stayed. A region's bytes are now counted over one period.
In the same replay, links of 0.94 MB/s read 0.27 to 0.94, and one of 0.094 read up to 0.11, since reports come in lumps.
