# 1244: a slow starter with slow saves restarts at every save

**Found by** an independent model tester of the fixes.

**How it shows.** A `--save-signal` program that takes an interval to start, and is stopped for a second at each save, does one event for each start.

**Cause.** Since the fix of 1040 a long stop starts the program again, and its start-up counts towards the interval.

**An attempt that failed.** After such a restart the program got one extra signal as soon as it listened, and the interval waited for its answer. Another tester showed that the signal could come before the program had read its checkpoint, which its handler then overwrote. That was undone. The fix of 1040 stays, since that bug committed wrong results.

**Fix.** If a run answered its first signal late and then had to start again, the time up to that answer counts as start-up in the attempt's later runs. Signals only come later than before, never sooner.

A start of just under an interval gives no late answer. So after two restarts at a first save, one run is signalled as soon as it listens, and its answer is timed. Unlike in the attempt that failed, nothing of that run is kept, however it ends.

**Test.** `TestASlowStarterWithSlowSavesGetsAnIntervalOfWorkFromEachStart`, `TestAStartThatIsJustUnderAnIntervalIsTimedByARunOfWhichNothingIsKept`.

**Cost.** The tester's first job ends in 38 s, against 37 s on 0.5.0. The second ends in 51 s, where it had done 18 of 160 events in 70 s. One more start in such an attempt. If the late answer came of a long event and not of the start, a reclaim can cost that much more.

**Limit.** A handler that saves at once, even while its program is still starting, shows nothing of the start, and gains nothing.
