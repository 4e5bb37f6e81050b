# A step's own timeout fired while it was stopped for a late save

**Found by** an independent model tester of the core.

**How it showed.** With the caches paused, `timeout 4` ended a step of 1 s, and a count of 3 for 10 was committed.

**Cause.** The stopped step was continued, and its ending taken at face value.

**Fix.** A step or merge that was stopped for a second or more is killed and started again in the same attempt.

**Test.** `TestAStepThatWasStoppedForLongStartsAgain`.

**Cost.** Up to 7.5 s of work for each such stop, and a restart of a program that stays up.

**Still open.** A `--checkpoint` program that is paused for its save is still continued, unless it gave up a streamed read. Starting it again would cost up to an interval each time; that was not tried.
