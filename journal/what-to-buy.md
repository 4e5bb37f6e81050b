# What should we buy?

**Problem.** Nothing turned a grid's night into a scenario, and a model that edited generated ones by hand found that single seeds disagreed about the best purchase.

## The export

`tessbench export` uses the public API, so the leader serves pages and scans nothing. It is not in `tess`, which may not know the scenarios' format. The grid does not keep all that a scenario says:

| Missing | Option not taken | What is done |
|---|---|---|
| Which files were warm | Log every cache's contents each hour: millions of rows | What a region read and did not fetch was warm, and that is taken to be what it read first. |
| The pilots | Take them from attempts, which misses idle ones, just when links are the limit | [The record](hours.md) has each site's cores over time and its average pilot. Reclaims come from attempts. |
| Caches' rates | The planner's learned ones have faded by morning | If a tenth of a region's cores waited for its caches, their best rate over a tenth of the night is their limit. |
| Columns, and which part of a file was read | | The share that was read, from the file's start. So jobs overlap more than they did. |
| Machines' speeds | | A job is as long as it was where it ran. |
| Untold rates of origins and sites | | Unlimited, with a note if the report names one as the limit. |

Of a replayed night of 670 jobs and 648 files, the export had 1.932 GB read against 1.932, 3,930 core-seconds against 3,543 (the machine was busy), and 38 MB cold against 25.
It put the three regions' caches at 8.9, 10.4 and 14.7 MB/s, which were really 8.5, 12.7 and 12.7.

## The error

The model is deterministic, so a folder had no seeds. Each seed now changes every job's length by about 5% and shuffles the pilots, and a purchase is paired with no change on the same seed.
That measures the planner's accidents. It does not measure the model's own error, so the output also sets the unchanged model beside the real night.

## Against real changes

Each night (`hours/plant.py`, seed 2) was replayed with `--export`, the export was simulated with the change on 12 seeds, and the source was replayed again with `--what-if`. There is one real run of each, on a saturated machine.

| Night and change | Real, before and after | Real change | Predicted | At 90% done: real, predicted | The unchanged model is out by |
|---|---|---|---|---|---|
| Slow caches, twice as fast | 71.9 s, 57.5 s | -20% | -25.4% ± 1.1 | -24%, -28% | +7% |
| Slow links, twice as fast | 60.3 s, 46.3 s | -23% | **-10.6% ± 0.5** | -2%, -2.5% | -17% |
| Nothing planted, 32 more cores | 51.8 s, 48.3 s | -7% | +1.6% ± 1.7 | -15%, -17% | -4% |

The time to 90% was predicted to within four points each time, and the finish to within 5 to 13, which is far more than the stated error. One real night varies by about 5% by itself.
The worst case is the one whose unchanged model was furthest out, so that line is the one to read. Its cause was not found: the inferred warmth and the model's links, which are kinder than real ones, are the suspects.
On the first night the export also said that doubled links (+2.0% ± 0.7) and half as many cores again (-0.7% ± 1.8) would buy nothing. Those were not replayed.

No export of more than a thousand jobs was tried. It lists every task of the grid, and holds the night in memory.
