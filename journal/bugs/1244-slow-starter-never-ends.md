# 1244: a slow starter with slow saves restarts at every save

**Found by** an independent model tester of the fixes. A part is open.

**How it shows.** A `--save-signal` program that takes an interval to start, and is stopped for a second at each save, does one event for each start.

**Cause.** Since the fix of 1040 a long stop starts the program again, and its start-up counts towards the interval.

**An attempt that failed.** After such a restart the program got one extra signal as soon as it listened, and the interval waited for its answer. Another tester showed that the signal could come before the program had read its checkpoint, which its handler then overwrote. That was undone. The fix of 1040 stays, since that bug committed wrong results.

**Fix.** If a run answered its first signal late and then had to start again, the time up to that answer counts as start-up in the attempt's later runs. Signals only come later than before, never sooner.

**Test.** `TestASlowStarterWithSlowSavesGetsAnIntervalOfWorkFromEachStart`.

**Cost.** The tester's job ends in 38 s, against 37 s on 0.5.0. If the late answer came of a long event and not of the start, a reclaim can cost that much more.

**Still open.** A program whose start takes just under an interval answers on time, so nothing shows how little it has done. Asking sooner would avoid the stop, but is the attempt that failed. Its script is in `known-issues/`.
To the pilot it looks like one that starts at once and works until it answers, which more time would put over an interval ahead.
