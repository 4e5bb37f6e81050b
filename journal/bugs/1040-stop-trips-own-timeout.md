# A step's own timeout fired while it was stopped for a late save

**Found by** an independent model tester of the core.

**How it showed.** With the caches paused, `timeout 4` ended a step of 1 s, and a count of 3 for 10 was committed.

**Cause.** The stopped step was continued, and its ending taken at face value.

**Fix.** A step, a merge or a `--checkpoint` program that was stopped for a second or more is killed and started again in the same attempt, the last from the save that it waited for. After a notice it is not asked for another.

**Test.** `TestAStepThatWasStoppedForLongStartsAgain`, `TestAProgramThatWasStoppedForLongStartsAgainFromItsSave`. `TestAStoppedProgramSavesOnNotice` demanded a save from a program that had been stopped for a second, which is this bug. `TestAStoppedProgramSavesOnNoticeUnlessItWasStoppedForLong` replaces it.

**Cost.** Up to 7.5 s of work for each such stop, and a restart of a program that stays up. A `--checkpoint` program loses a sixteenth of an interval and its start-up, at every save if its state takes a second more than that sixteenth to send. It loses up to an interval if its pilot is paused across the interval's end. With `--save-signal` such a restart can repeat lines in the log, as any resume can (211).
