# Second copies, and idle links

Figures are simulated, and are times over the bound. Trials used seeds 1 to 12 at 1,000 slots. The measure is when the last cold byte that a job needs has landed, whose paired standard error is 0.004 to 0.012.

[A later entry](links-end.md) has a finer account, builds the second design, and changes the rules for deep orders and third copies.

## The problem

Once [pilots keep their inputs](kept-inputs.md), the links end the real night. Slots run dry from 0.95, and cold bytes come until 1.27, or 1.19 at 8,000 slots. Every byte was classed by whether any region had had it, and by the reason for its order.

| The links' time until then | 1,000 slots | 8,000 slots, three seeds |
|---|---|---|
| While an origin is down. The other could send 0.23 in that time. | 0.37 | 0.37 |
| . . . of which first copies | 0.19 | 0.20 |
| First copies at other times. Of all first copies, 0.05 is rounding to blocks. | 0.72 | 0.71 |
| Second copies for GPUs | 0.039 | 0.020 |
| For a thin way out | 0.019 | 0.010 |
| After a cache was wiped, a region cut off, or a file evicted | 0.016 | 0.010 |
| For small tasks and interrupted jobs | 0.010 | 0.007 |
| To balance the slots, between neighbouring jobs, or for other columns | 0.038 | 0.024 |
| Idle, since each order's source was busy | 0.034 | 0.016 |
| Idle, with no order | 0.005 | 0 |

So the floor is about 1.06, and only the last three rows are the planner's to choose.

## What was kept

At these sizes a link's lookahead holds about one file, which comes from one mirror. Four large links on the same mirror fill it. While links are the limit, each now has up to four files on order.

| Orders on a link | Last cold byte | 99% of the work | Small tasks' extra wait at p99, s |
|---|---|---|---|
| One lookahead | 1.271 | 1.231 | 27 |
| Four files | 1.248 | 1.213 | 32 |
| Four, within ten lookaheads | 1.248 | 1.216 | 36 |
| **Four, within four lookaheads** | **1.249** | 1.220 | 28 |

The limit in time keeps a thin link's queue short, since a small task waits behind it. Where slots are the limit, the same depth made `night`, `stampede` and `reclaim-wave` end 0.02 to 0.035 later, each about one or two standard errors.
A depth that grew with the plan's `LinkBound` still cost the last two 0.02 and 0.03 on seeds from 7001, so it now applies only once links need as long as slots. That was chosen on those seeds, where it costs neither anything.
Going by each link's own load gained nothing on `stampede`.

On sixteen seeds from 7001, the last cold byte of `real-night` lands 0.024 sooner. On `heavy-night` at 8,000 slots the gain was only 0.005, over four seeds, presumably since a lookahead there holds more files.

## What did not help

| Tried | Change of the last cold byte |
|---|---|
| No value for a hungry region; a fifth of it | −0.010; −0.009, and 90% is done 0.02 later |
| First copies count four times more | −0.009, and 90% is done 0.04 later |
| `Near=10` | −0.009 |
| A job that would end before the links do gets no second copy | −0.009, and 90% is done 0.03 later |
| All readers' columns in the first order | −0.006 |
| A slow origin sends nothing that a region could lend; no origin does | −0.006; +0.013 |
| A link that is under 95% covered takes another source, in place of 70% | +0.016 |

None is beyond the noise. During the outage the origin does spend 0.03 on second copies, but their holders are cut off, or have thin or full ways out, or hold other columns. [`second-copies.patch`](second-copies.patch) has these rules behind switches.

## Solving the placement again every minute

That was not built, since an oracle shows how little it could gain. Links were given back the time of every second copy that another placement could avoid, and the last cold byte came only **0.012** sooner. With all second copies given back it came 0.04 sooner.
The oracle errs low, since origins and lenders still paid for those bytes, and the table above allows 0.04 at most, or 0.024 at 8,000 slots. The prices already solve that problem several times in a job's length.

What would move it is not the planner's: origins twice as fast gain 0.11, and blocks of 4 KiB 0.05.

## The stampede

An empty region with 40% of the slots joins behind one link. `stampede --divisible 0.7` takes 1.20, and 1.11 with links 30% faster, so that link ends it.
It carries 0.82 of the new dataset, which has 0.41 of the night's work, but its region gets only 0.30. Other regions have run 0.05 of the work on those files before they land, and run 0.02 after.

The other links spend 0.68 of the night on second copies, and would otherwise be idle. Those bytes buy time:

| The least gain for which a link copies | Links' time used | Finish |
|---|---|---|
| Any for a first copy, and 0.01 for a second | 0.99 | **1.17** |
| 1 for both | 0.96 | 1.19 |
| 5 | 0.90 | 1.24 |
| 15 | 0.87 | 1.26 |

So the stampede still moves more than it must, and **misses its aim of 1.12**. To reach it, other regions would have to run all the jobs of a few files, and not some jobs of many, which goes against the users' order.

## An output's third copy

Where a region has two stores, an output commits there and its third copy then crosses the link. The model had told the planner that such a region keeps its outputs, and a real leader that it does not. Neither is right.

| Such a region is taken to | `skims`, eight seeds: last commit | Last delivery | A lone region behind a slow link: last commit, s |
|---|---|---|---|
| Keep them, as the model had it | 1.07 | 2.06 | 10 |
| Send them before they are safe, as the dispatcher had it | 1.24 | 1.28 | 100 |
| **Commit them, and then send them** | 1.23 | 1.28 | **10** |

So the planner now prices that copy, but holds no slot for it. The bounds do not count it, which is why `skims` has risen from 1.09.
