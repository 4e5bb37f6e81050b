# The baseline

**Commit `2405c8d` is the baseline** for all later comparisons. It has the plain policies, `warm-first` and `blind`, and no
staging. The scenarios and their bounds were frozen with it; `generate` has written the same folders ever since.

## Figures

The baseline's `tess`, replayed with `--tess` by the `tessbench` of `4804225`. Each run had a virtual machine to itself (AMD EPYC;
4 cores for `warm-first`, 2 for `blind`). Scenarios: `generate NAME SEED DIR --scale 0.12 --regions 6`, so 120 slots, about 820
jobs, bounds of 140 to 152 s and limits of 7 times that. One run each of seeds 1, 2 and 3.

| Scenario | `warm-first`: finish over bound | Bound slot time stalled | `blind`: jobs committed at the limit | Stalled |
|---|---|---|---|---|
| `night` | unfinished (652 of 791), 3.73, 4.16 | 88%, 55%, 58% | 29%, 49%, 31% | 90%, 82%, 83% |
| `stampede` | 4.90, 4.26, 4.78 | 71%, 63%, 74% | 35%, 32%, 30% | 90%, 89%, 92% |
| `reclaim-wave` | 3.75, 4.16, 4.04 | 61%, 67%, 66% | 39%, 28%, 35% | 88%, 91%, 90% |
| `deep-queue` | unfinished (797 of 815), 5.47, 4.90 | 81%, 71%, 71% | 33%, 50%, 35% | 81%, 72%, 84% |
| `faults` | 4.35, 3.72, unfinished (693 of 819) | 71%, 57%, 87% | 25%, 58%, 10% | 92%, 76%, 96% |

`blind` never finished. Five of its runs (all three nights, and `faults` 1 and 2) warned that their machine was the bottleneck; no
`warm-first` run did. No sound job used up a try in any run.

`warm-first` does well until a region runs out of warm work. Then every slot there takes a cold job at once, they share one link,
and none starts until nearly all can. It reaches 90% of the work at 294 to 613 s, and the rest is a tail on a few links.

Six regions of 20 slots are not twelve of 83: each region holds more of the data, and one job is a larger part of what its link
can carry. These figures compare policies at that size only.

## The violation that it found

P1, P2, P3 and P5 held in all 30 runs. **P4 broke in five**, by up to 4.2 times distinct bytes: `warm-first` on `night` 1,
`deep-queue` 1 and `faults` 1 and 3, and `blind` on `faults` 3. In `night` 1, all regions were reading cold files from one origin, so
each got 100 kB/s of its 240 kB/s link, and the same blocks were sent again every 15 to 35 s without end. It had no cache fault, and the
region fetched a quarter of its caches' size. The links' counts agreed with the origins' logs. `promises.md` in this folder follows it up.

## What did not work

The first attempt was at scale 0.4 on 6 and 2 cores, with a lease of 1 s. After 110 s most runs had committed under 200 of 3,000
jobs, and some none. The CPU was full, so leases lapsed, inputs were staged again, and that filled the CPU. Those runs said nothing
about policies and were stopped. They led to the 2 s lease, to a cheaper job program (`replay.md`), and to back-offs in caches and pilots.

Since `4c98c91`, jobs save on a signal instead of exiting at each interval (at first nine tasks in ten, later all). The baseline does not know that option and
restarts them all, which costs it more CPU and some slot time. Compare the two builds only on a machine that the baseline does not saturate.
