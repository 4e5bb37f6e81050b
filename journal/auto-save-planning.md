# Planning for programs that their pilots save

## The problem

The model's first `--auto-save` was a ceiling: an image resumed on any machine, the planner counted on it from a job's start, and every job saved each half hour.
A real image needs the same processor and series of Linux, some programs cannot be saved at all, and a wave of reclaims sends many last images through one link.

The model now does what the product does. **Each site is a class of machine of its own**, which takes no draws and is harsher than most grids. Pauses, packing and loading take their measured times, and the pilot's own rule sets the interval.
It leaves out the caches' disks, and refusals for any cause but the class. A replay takes no images, since its program holds a socket to the replay, and `--as-replayed` takes none either.

[A patch](auto-save-what-ifs.patch) has some of the switches below. Changes are paired, with their standard errors. The planner changed between the tables, so compare only within one.

## Whether to wait for a class

These are `real`, at 1,000 slots, on seeds 1 to 16. Losses are the work that one interruption cost, that of a later refusal included.

| The job waits for its class | Finish over the bound | Work done again, % | Images refused, of those loaded | Median loss with notice; without, min |
|---|---|---|---|---|
| Not at all | +0.37 ± 0.08 | 5.1 | 65% | 17.8; 23.5 |
| A quarter as long as the saved work took | −0.01 ± 0.03 | 3.0 | 23% | 0; 17.2 |
| **As long as it took** | 1.46 | 2.8 | 15% | 0; 18.4 |
| For as long as the class has a machine | +0.23 ± 0.13 | 2.6 | 8% | 0; 18.5 |
| For comparison, no images | +0.05 ± 0.05 | 3.3 | | |

So images without placement are far worse than none: the planner moves and preempts such jobs as if that were free. Every rule stops waiting 10 leases after a class's last machine has gone.
The class is not an ordinary tag, since it would multiply the shapes of machines and the classes of jobs, and a job could not give it up while it waits.

## Where such a job may start

| It counts as saving | All can be saved | If no job that streams could be |
|---|---|---|
| From its start | −0.01 ± 0.03 | 1.52 |
| **Once a job of its task has stored an image** | 1.46 | 1.49 |
| Only by an image of its own | 0.00 ± 0.03 | Not run |

The night cannot tell them apart. The second was chosen since it never puts hours at risk on a program that no image can hold, and keeps no large task off reclaimable machines.

## The interval

The rule is Young's: √(2 × cost × life), from 5 to 30 minutes. Bytes are priced at 5 MB/s, about a slot's part of its site's link, unless sending took longer. So a crowded link or cache lengthens every interval behind it.
These are `real`, on seeds 1 to 20. No finish differed by more than its error of 0.04.

| | Work done again, % | Saves over bytes served, % | Median loss without notice, min |
|---|---|---|---|
| The rule, with the first image's cost guessed from the memory | 2.8 | 4.5 | 17 |
| The same with bytes at 50 MB/s, and steady machines lasting 100 hours | 2.7 | 4.6 | 15 |
| That, with the first after 5 minutes | 2.5 | 6.6 | 15 |
| Every 5 minutes | 2.3 | 9.1 | 10 |
| For comparison, hand-written checkpoints | 2.0 | 6.8 | |

I expected the price to matter. It hardly does: machines that last 10 hours or for ever get 20 to 30 minutes either way, and most jobs end sooner. What matters is the first image, which also lets the job be moved.
So **the first comes after 5 minutes**, and the price stayed. The model at first timed a save by its own coarse clock, which made every save look slow.

## A wave of notices

The real night's waves are mild, and any order stored nearly every last image. So this is a separate fluid model: one site of 3,500 slots and 28 caches, 27 s of notice, the scenario's images, three in ten of them the job's first, and one seed.
Each cell is the share of last images that are stored in time. The slow link is the scenario's slowest, and the usual one is 2.5 times that.

| | 30% of the slots, slow link | All, usual link | All, slow link |
|---|---|---|---|
| Two copies at once, as before | 77% | 61% | 33% |
| One, and then the second | 94% | 79% | 49% |
| One copy | 100% | 95% | 54% |
| One; larger ones start later | 96% | 83% | 55% |
| One; a pilot gives up when it cannot finish | 96% | 93% | 68% |
| One; each cache takes the smallest, one at a time | 99% | 82% | 74% |
| **One; each cache takes the smallest, four at a time** | 100% | 97% | 76% |
| One; the site takes the smallest first | 100% | 96% | 72% |

The second copy cost more than the order did, so the cache now makes it, off the site's link. Until then the other cache has the save before. A turn ends after 3 s, so a sender that has gone holds nobody up.
This has run on real caches, but not behind a real link that is full.

## The real night

These are `real-8k`, on seeds 5201 to 5212, on which nothing above was tuned.

| | Finish over the bound | Work done again, % | Median and mean loss with notice; without, min |
|---|---|---|---|
| `--auto-save` | 1.53 | 2.3 | 0, 0.3; 17, 31 |
| Hand-written checkpoints in its place | −0.10 ± 0.05 | 1.7 | |
| `--auto-save`, if all machines were of one class | −0.09 ± 0.04 | 2.0 | 0, 0.1; 6, 9 |
| No images, on the first eight seeds | −0.03 ± 0.07 | 3.4 | |

The aims for losses are met: under 5 minutes with notice, and under 20 without. **The aim of finishing within 0.05 of hand-written checkpoints is missed, and classes are the whole gap.**
With a class for each site, images save a third of the work that is done again, and bring 90% of the work 0.01 sooner, but the last job no sooner.
A site that is down takes its class with it, and a long job on a slow site cannot move to a faster one.
The last jobs of two bad nights were long ones that had started late. Giving jobs with images the head start of those that cannot save did not help: +0.02 ± 0.07 on eight seeds.

What would close it is wider classes: hiding from a program the processor's features that some machines lack, so that its image resumes on all of them.
