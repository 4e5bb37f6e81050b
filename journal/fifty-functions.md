# Fifty everyday functions, by someone who had read only the manual

## Method

An independent model tester read the README and the physicists' pages, and then wrote all 50 functions before running any. The package came from a wheel, and the grid had twelve pilots on one machine.
The data were toy files of 18,000 events for each sample, which maps cut into six ranges. Each answer was compared with a direct call on all the events, to 2 parts in 10,000 and with histograms' errors.
Those that draw from `chunk` were instead tested for repeated numbers or for their spread. The tester had also read the project's design notes, which do not describe these rules.

| Where | Functions | Of |
|---|---|---|
| Scripts with numpy | 22 | Weighted masses, systematics, cutflows, scale factors, extremes, selected events, smearing, bootstraps, toys, helpers in modules, arguments, variables, files |
| Scripts with ROOT | 11 | Histograms, profiles, efficiencies, RDataFrame with C++, TRandom3, TF1, toy fits, tables in files |
| Jupyter kernels | 14 | hist, pandas, XGBoost, scikit-learn, iminuit, scipy, matplotlib, a cell that changes a cut |
| law | 3 | A skim, histograms that require it, toys with two outputs |

## The first run

| Outcome | Count |
|---|---|
| As the direct run | 48 |
| Refused with cause | 1 |
| Refused or warned of without cause | 0 |
| Different, with no word | 1 |

The refused one filled toys with `FillRandom("gaus")` and fitted them with `Fit("gaus")`, two to a job. ROOT's fit changes the global function that the next toy is drawn from: called twice with one seed at home, it gave -0.025 and -0.051.
The message names state that is kept between calls, but it cannot name that function.

The different one filled a cutflow with `Fill(label, count)`. Its contents were right. Its errors were 7,348 where the direct run had 18,000, because ROOT takes each count for one weight.
Neither error means anything, and a loop over the same ranges at home would give the grid's. It is the function that does not add up, which tess no longer [tries](declared-joins.md), so it was not changed.

## Looking for trouble

`reuse=` was right in six runs with a changed file, global, module's constant or dictionary, and after a sample. A map that failed at random, and lost a third of its pilots, had every event once, as had its two partial results.

Then came 46 functions that were written to go wrong. 25 were refused, 13 were right, and 8 differed in silence:

| Function | Now |
|---|---|
| A fixed seed in the function, in three ways | Refused: [5050](bugs/5050-fixed-seed-in-every-range.md) |
| A slow one that expands `$YEAR` | Refused: [5052](bugs/5052-variable-with-a-built-name.md) |
| Tables with other columns | Refused: [5053](bugs/5053-tables-with-other-columns.md) |
| `tess.Sum` of `np.histogram` with no `range=` | Unchanged: see below. |
| `tess.Max` of a NaN from an empty range | Refused: see below. |
| An argument changed in place, with `chunksize=2` | Right: see below. |

Reading the removed tests found one more, [5051](bugs/5051-kept-total-of-random-numbers.md).

### The last three

**A NaN in `Max` or `Min`.** Keeping it makes the result depend on the cut, when a function returns NaN for a range with no events. Skipping it is worse: `x.max()` is NaN for one bad event, and that range's real maximum would vanish.
The value does not say which it is, so a NaN is joined to no number, as in sums of tables. A map now gives the direct answer or a refusal. The cost is that a map whose direct answer is NaN can be refused.

**An argument that a call changes.**

| Option | |
|---|---|
| Copy all arguments for each call | A sound function that asks `cuts is NOMINAL`, or uses an object as a key, would get another answer. A copied generator would repeat its numbers. |
| Refuse a call that changes one | It fails what is right with `chunksize=1`, and any object that fills a cache. |
| The copies that coffea's processors get (`anew.Mould`) | They call Python for each item: 123 ms for a list of 100,000 numbers, against 3 ms. They also copy functions with their globals. |
| **Pickle each at the start, and hand out a copy only once it differs** | Chosen. Answers are copied too, since one may be an argument that the next call changes. |

It costs each call 0.02 ms of processor time with a small dictionary, and 6 ms with a shared array of 8 MB. Calls of one job still share globals, the object of a bound method, generators, and what cannot be pickled.
The first test also showed that the comparison at home, which repeats a call on a deep copy, refuses a function that returns whether its argument `is` a global, at any `chunksize`. That was left.

**A histogram with no range.** No rule on the answers can end it: `np.histogram(x, 2)[0]` is `[2, 2]` both for 1, 2, 3, 4 and for 10, 20, 30, 40. If the edges are returned too, as `tess.Same`, the map fails.
Watching calls of `np.histogram` would refuse functions that use one only to find a peak, and miss `pd.cut` and the like. It is a sum that does not add up, as a mean is, and the manual names both.

## Ten fresh functions, after the fixes

Three were right, six were refused with cause, and none without. One was silently wrong: pandas' `sample(random_state=1)` picked the same places in every range. That is what stays of 5050.
The fifty were run again too, with the outcomes of the first run.

## The removed tests

Of the tests that changed since 0.8, those of the trials of sums, the tracking of generators and jobs without a tracer went with their features, and the rules' tests are as strict for what is left.
Seven checks had gone without cause, and are back: a kept total of random numbers, a kept total under `reduce=`, a function that keeps threads, a table loaded once, an empty `deliver=`, evidence of 0.7, and a `gRandom` of another class.
Only the first failed. Two losses are by design: a mean or a constant in `tess.Sum` is believed, and a comparison that cannot be made warns only with `check=SECONDS`.

## Size

A search for names that are used once found nothing dead in the package. What would bring it under 5,500 lines is giving up settings that are now sent (`assigned.py`, `effects.py`, `settings.py`, `kept.py`: 680 lines), and more besides, so it was left.

## After the verdict was stored

The fifty had not been kept, so 53 functions of the same kinds were written by the model that made [that change](one-verdict.md): 39 maps with numpy, awkward, pandas and pyarrow, 11 with ROOT, and three calls of an executor.
None was refused or warned of. 38 equalled a direct call, and the other 15, which draw numbers, answer by range or are calls, were only seen to pass. `hist`, scipy, scikit-learn, XGBoost, iminuit and notebooks were not at hand.
