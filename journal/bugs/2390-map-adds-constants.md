# 2390: `tess.map` added up whatever the function returned

**Found by** a model reviewer of `tess.map`.

**How it showed.** A luminosity, a mean or bins' centres came back multiplied by the number of ranges.

**Cause.** No type tells a sum over events from another number.

**Fix.** In a fork with no network and no lasting writes, a job calls the function on up to 10,000 events whole and in two parts (`trials.py`). `result()` and `partial()` refuse a number that was added and is not the whole's, unless the task had one range. A map with `deliver=` fails in the job, since nobody may ask for its result.

| Tried or weighed | Why not |
|---|---|
| Refuse any difference between whole and parts | Smearing with any seed differs too. So a number must be constant, or stay when the events are shuffled and the seed changes, and be off to the same side in 32 draws of events. |
| Fail the job at once | A wrong verdict in one process would cost the whole task. `result(check=False)` costs no new run. |
| Compare lists too | A record of each range is sound. |
| Judge a user's own `reduce` | It is the way to count ranges on purpose. |
| Shuffle ranges of under 12 events | A fixed seed was refused with one event. These are repeated instead, and only wholly constant values are refused. |

It is a check of samples. A [second trial](4120-mean-near-zero.md) gives each event several times, and refuses a number that stays or goes with a square root. A third gives a dozen events 256 times, to numbers that are too random for the second. Even a sum of mere noise then grows 16 times, so one that grows under four times on average over 31 rounds is refused. A time taken is told by its growing when the clock is slow to read, and is left alone. At first only the third trial spared it, and a steady one was refused in one of ten runs of the test.

**Trials go where the numbers are.** At first a process made at most twelve, and a number counted as tried if its range was. These passed in silence, and each now has a test:

| Passed | Now |
|---|---|
| A number that is first filled after many others | Every new name gets a trial. Only keys that differ by a number share six, and six more for a second filling. An untried one that was added is refused if six of its kind were tried and none was a sum. |
| A rare place of an array whose other places are common | Each place of up to 8 is a number of its own. So is each of up to 1,024, while that takes under 2 s and a tenth of the work. The array's true sums no longer vouch for it. |
| A rare number in a range of over 10 s | The range is halved down to the events that fill it. |
| A much smeared extreme or mean of rare events | The same search finds the dozen events that are given 256 times. |
| A spread of two rare events | Other halves are drawn until one has both. |
| Any number, once looking at large answers had used up its time | Plain numbers and arrays are always looked at. |

A count of events from a list of their numbers does not grow with copies either, and the first version refused it. It is now told by its vanishing when the events are numbered anew.

**Still open.** A rare place of a longer array, and a number that no call of the trial fills. No check can end the kind, since any function may be a sum on all samples but one. Refusing every number without a `reduce=` would, but it would break every program that follows the manual. Trying every range that fills a new bin would make ordinary histograms take about seven times as long. Counts that come only from a fixed seed, which every range repeats, may be refused.

**Test.** `test_trials.py` and `test_sums.py`, which has the expected failure. Ten sessions of `test_checks.py` counted ranges, and now do so with a `reduce` of their own.

**Cost.** About six more calls of at most 0.25 s each for a trial, or of the whole range where a number is rare, and a trial for each range that fills a new name. It is not measured on a benchmark. A count of ranges needs `reduce=` or a list.

**In 0.9.0.** Bare numbers are refused, and each value [says how it is joined](../declared-joins.md). The trials are gone. `test_adding.py` and `test_rules.py` test it.

**Why the comparison at home does not catch it.** It could hold one call on a range against the join of two calls on its halves. But `tess.Sum(1)`, which counts ranges, then looks just like a luminosity,
and a sum of smeared values just like a mean. To tell those apart takes the trials again. So nothing was built.
