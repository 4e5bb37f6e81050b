# One way in, and one comparison with the session

## The problem

0.8 had two workers and two comparisons. A map repeated ranges at home for up to 15 s and more; an Executor repeated a first call if it had no inputs; coffea and law repeated nothing (3324).
A model reviewer's XGBoost model took 38 s to check, against 7 s for the work, and then warned. Of 34 everyday functions, three warned without cause, and a sound RDataFrame got 1,700 characters of C++.

## What was built

All four now send one `Work` to one worker, which returns the same witnesses to one judge (`checking.py`). A call's witness has its input files, up to 16 MiB. coffea's has the bytes that it read, from which the session makes a sparse file.
A law branch returns digests of its outputs, since its archive has times in it.

| Change | By itself |
|---|---|
| The session pauses OpenMP's pool before it forks, with `omp_pause_resource_all`. The fork had waited for threads that it lacked. | XGBoost's check takes 0.14 s, and gives a verdict. Without it, the fork hangs until its time is up. |
| The first pass has 2 s, and takes only calls that were quick in the job. | `result()` took 0.2 to 0.8 s for 20 of 22 everyday maps, and 2.1 and 2.5 s for the two that compile C++. |
| Only the seconds that the fork computes or sleeps are counted. | The first version subtracted the kernel's figure for waiting for a processor. At a load of 500 on 32 cores, three of 56 tests then got no verdict: that figure lags, and leaves out waits for the kernel's locks. |
| A check that cannot be made is silent, unless `check=` is a number. | No warning for a timer, a smeared histogram, `chunk.url`, or a reopened notebook. |

**The last row is a trade.** A warning that is nearly always false teaches users to ignore it, and the check was never a promise. But a function that needs over 2 s for a small range, as a large RDataFrame does, is no longer compared by default.

## Nothing is dropped in silence

These rest on the tracer's record, so pilots that trace have a tag, and Python's tasks ask for it. A job without a record refuses to run. The stand-ins for a tracer went.

| Rule | Replaces | What it refuses that was sound |
|---|---|---|
| A call may leave no file outside its temporary folder, but for hidden and compiled ones. | A search of the result for the names of files (4805) | A scratch file or a log that is left in the working folder |
| Any listing during a call needs the whole folder, unless Python says that it was for a module or a pattern. | A parser of shell commands, and inotify at home (2065) | `cat *.dat`, or a child Python, beside files that were not sent |
| A variable that own code looks for in vain must not be set at home. | Nothing, for calls that were not repeated | Reading `USER` for a label |

0.8's journal feared that counting listings would refuse all work with ROOT. It lists the working folder only as it starts, so the job now starts it before the first call.
Histograms, fits, RooFit, RDataFrame, `LoadMacro`, ACLiC and `gSystem.Load` all passed beside unsent files, and `TChain::Add("*.py")` was refused.

## Size

The package fell from 7,413 lines to about 6,700, and the aim was under 5,500. The trials, the tracking of generators, the second worker and the stand-ins for a tracer took 1,366 lines with them in ten modules.
The rules that replace them have about 470. No module imports another in a circle, which a test checks.

What is left to delete is the reading of sources for packages' settings (`assigned.py`, `effects.py` and `settings.py`, 495 lines) and the comparison of values inside functions (about 130).
They guess too, but each makes some jobs right, or refuses some wrong ones, that no sample would show. No rule was found to [replace them](script-again.md), and even without them the package would have about 6,000 lines. So they stay.
