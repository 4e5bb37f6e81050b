# What a piece really costs, and why 0.9 cuts more (5340, 5300)

## The problem

Small real nights are cut into up to four times as many pieces as under 0.8.0, and [five of six small stampedes ended later](waking-cores.md#the-same-nights-on-a-later-build).
No piece is cut shorter than some multiple of what starting one costs. Real leaders measured that at 0.03 s, and the model at 0.12, since a pilot's wall time includes its setting up and packing. We took that for the cause. **It was not.**

All runs here are of `generate stampede SEED DIR --divisible 0.7 --scale 0.12 --length 0.5 --data 0.5`, on a machine that others kept about 88% busy.

## The true start gains nothing that can be seen

A pilot now tells the leader how long its latest piece spent before its first program and after its last. It is a field of the request and not of the attempt's usage, since that is stored.

| Seed 601, one replay each | The leader's median start | Pieces | Finish over the bound |
|---|---|---|---|
| Before | 0.041 s | 1,922 | 1.42 |
| With the setting up | 0.061 s | 2,001 | 1.47 |

The model agrees. On 24 seeds, a floor that is a quarter as high gives 3.69 bindings a job against 3.68, and one three times as high 3.23, with finishes of 1.40, 1.39 and 1.40. Under 0.8.0 it gives 2.78 and 1.37.
The change stays because the figure is now true, which matters where sandboxes are slow to make.

## The pieces are the turns'

A trace of every cut in the first replay found 328 for a [task's turn](turns.md), 138 trims, and 41 for the night's end or for idle slots. Only two were at the floor. The model cuts that folder alike: 270, 106 and 47.
That is a trade. In the model's `night` of that seed, small tasks take 3.1 s where under 0.8.0 they take 7.8, for 2.7 bindings a job against 1.8.

## Stampedes on fresh seeds

Each cell has 0.8.0 and then this build, which ran one after the other. No run broke a promise.

| Seed | Finish over the bound | Pieces | CPU seconds, the harness included |
|---|---|---|---|
| 8801 | 1.89, 1.93 | 2,739, 3,229 | 431, 472 |
| 8802 | 1.49, 1.48 | 1,501, 2,069 | 367, 392 |
| 8803 | 1.17, 1.34 | 1,502, 2,410 | 368, 450 |
| 8804 | 1.66, 1.55 | 1,845, 1,996 | 413, 402 |

This build ended 0.02 ± 0.06 later, so the earlier 15% is neither confirmed nor ruled out. Nine tenths of the work was done no later on any seed. **It used 9% more CPU,** most where it cut most.

## Commits that stalled behind parts (5380)

Three of eleven earlier replays of a shorter stampede had stalled for 5 to 14 s, when pieces' outputs had to cross a full link to their job's region. One more replay of that folder did not: its slowest 1% of commits took 0.6 s.
The log line that had been taken for the sign, that a region's caches did not take a piece's outputs, came there from sends that had been cancelled. Release 0.8.0 logs it too. Parts still share a link with staging as any two connections do, and nothing was changed.
