# 2104: each slice waited for its whole input to be read again

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** For 100 slices over 1 GiB the pilot read 101 GiB, and the job took 19 s instead of 4.

**Cause.** Since the fix of [207](207-damaged-software-commits.md), inputs were read again after each run, before the next could start.

**Fix.** Inputs that the next step reads too are read in the run's probation, as software is, so short steps share a read. No save or result leaves the machine before it. The same job takes 4.7 s.

**Test.** `job.TestASliceDoesNotWaitForItsInputToBeReadAgain`, `job.TestNothingIsKeptOfASliceWithRotInAnInputThatTheNextReadsToo`.

**Cost.** The input is still read once for each step, or four times a second if that is less: 17 GiB in that job.
