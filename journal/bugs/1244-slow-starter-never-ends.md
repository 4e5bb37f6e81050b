# 1244: a slow starter with slow saves restarts at every save

**Found by** an independent model tester of the fixes. It is open.

**How it shows.** A `--save-signal` program that takes an interval to start, and is stopped for a second at each save, does one event for each start.

**Cause.** Since the fix of 1040 a long stop starts the program again, and its start-up counts towards the interval.

**An attempt that failed.** After such a restart the program got one extra signal as soon as it listened, and the interval waited for its answer. Another tester showed that the signal could come before the program had read its checkpoint, which its handler then overwrote. That was undone. The fix of 1040 stays, since that bug committed wrong results.

**Test.** Its script in `known-issues/`.
