# The heavy night's bounds

The number that matters is a finish over a bound, so the cheapest way to improve it is to raise the bound. `internal/bench/bound` therefore reads only the scenario,
shares no code with the planner or the model, and is frozen with the generators. Every report gives hours beside the ratio.

The old bound could not be kept for the new scenarios. It charges a file once for each span that is read, which columns are not. It takes links and origins to be always there,
and every machine to be equally fast, which a machine of speed 1.2 would beat. And it knows no outputs. It is kept exactly for the scenarios that had it.

## Why each argument holds

Each is of one form. Something must be done, none of it before some time, and all that can do it has a rate that changes with time.
No schedule ends before a fluid would that always uses the whole rate. What has to be argued is that the amount is not too large, and the rate not too small.

| Argument | The amount is needed, because | The rate is all there is, because |
|---|---|---|
| `job` | A job, or a step, is sequential. A job that cannot save begins again after each crash, and each crash must be met by some attempt. | No machine is faster than the fastest. |
| `slots`, `gpus` | The same. A job that saves is charged nothing for a crash, since it could have saved just before. Jobs that always fail are charged nothing, since they could run after the last commit. | It is every pilot that is up, at its speed, through its notice too. One that is cut off counts, since a region may learn to work on alone. |
| `links` | A byte that is read, and that no region holds at time 0, crosses some link from some origin at least once. It cannot before its file exists. | At each moment it is the lesser of all links and all origins. A cut that goes one way is ignored. |
| `origins` | The same, for the files of one origin. | Only it and its mirrors have them. |
| `room` | At dusk the caches hold at most their size, and pilots hold nothing. | As for `links`. |
| `caches`, `sites` | Each distinct byte that is read reaches some pilot. | It is all of them together. If one has no limit, the argument is dropped. |
| `outputs` | With no region that has stores at two sites, every output leaves its region, and not before its job is submitted. | All ways out. |
| `delivery` | The same, for the outputs that are asked for at the centre, wherever they were committed. | All ways out. |

With several nights all of these run over the whole time, and the start of the last night is subtracted. So the links are credited with the days, and with whatever an earlier night left them.
The finish is the last commit of any night, or a planner could gain by never finishing the earlier ones.

On `heavy-night` at full size the reasons come to about: links 8.1 h, slots 7.1, GPUs 5.5, the last job 5.5, caches and sites 5.1 (nearly all of it waiting for submissions), delivery 3.7, origins 3.0.
The first two are what the target was designed to have. On the third of three nights the links drop out, and the slots set the bound.

## Choices that make it lower than one might like

- **Columns count by the byte, not by the block.** Blocks of 64 KiB make 1.57 times the columns here, and counting them would raise `links` by about a fifth. But the block's size is ours, and a smaller one is planned. A bound that a product can beat is no bound.
- **Caches and sites count distinct bytes, not reads.** The first idea was all 40 PB over 2 TB/s, which is 5.6 h. Jobs on one machine already share a copy of a file, and a chain of overlapping jobs can share one all night, so that is not a bound.
  It does not matter to the finish, since the links and slots need longer. It does matter to the planner: see [where the time goes](heavy-night.md).
- **The bound knows the future.** By day it may fetch old data that nothing could forecast, three quarters of the cold bytes. Those need about 7 h of the links in the night itself, about what the slots need, so the third night's bound is not out of reach for that reason.
- **Outputs do not bound the commit once any region can keep them.** All work could run there as far as this argument knows. `delivery` still holds.

## The tight bound

`simulate --tight-bound` gives each region a price for work and one for bytes, and shares the price of each file that it lacks among the file's readers. A region that runs a part `x` of a job fetches at least `x` of what the job reads of each file,
and so at least any weighted mean of that over the readers. So any schedule pays at least the sum of each job's cheapest cost, and at most the worth of what slots and links supply by its end. That holds for any prices, so the search for good ones cannot make it wrong, only weak.

It needs one more assumption, which is why it stands beside the bound and does not replace it: a job that does not stream has all its inputs in the region where it runs. A job that streams and saves could follow its files from region to region, so it is split by file, as a divisible one is.

| 1,000 slots, seeds from 9001 | Tight bound over the bound | Release 0.6's planner over the tight bound |
|---|---|---|
| `split-inputs`, 16 seeds | **1.56** | 1.39, where it is 2.21 over the bound |
| `night`, `slow-links`, `cold-work`, `small-caches`, `heavy-night`, 4 seeds each | 1.00 | |

So half of the gap on `split-inputs` is physics. For the others it proves nothing new. It ignores caches' room and the order of events, which is where their difficulty lies.

## How they are tested

- Twenty-five small cases have each argument's value worked out by hand.
- In 20 small nights one thing is scarce, and the model must end just after the time that arithmetic gives. Each also checks the bound.
- Sixteen generated nights, some of two days and most with 25 overlapping faults of every kind, are run under a random policy. Then they run with every oracle that the model has:
  exact estimates, no latency, blocks of one byte, regional stores, and idle links that fetch exactly what future jobs will read. None may beat either bound. Of 200 such nights, run once against the plain bound, the closest came to 1.028.
- With machines made 1.5 times as fast as the scenario says, that test fails.
