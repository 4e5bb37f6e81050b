# A start that ends just after one interval was never timed

**Found by** an independent model tester of the fixes.

**How it showed.** A `--save-signal` program with slow saves, whose start and first answer took 8.0 s of an 8 s interval, did one event for each start.

**Cause.** The timing run of the fix of 1244 was given up at the interval's end. An ordinary run may answer a sixteenth later without counting as late.

**Fix.** The timing run gets two intervals.

**Test.** `TestAStartThatEndsJustAfterAnIntervalIsTimedToo`.

**Cost.** A timing run that never answers wastes two intervals, once in an attempt.
