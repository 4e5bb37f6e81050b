# A program with long events is asked to save only in every second one

**Found by** an independent model tester of the fixes for regions.

**How it showed.** A program whose events take one interval, and which looks at its stop flag only after each, started at events 4, 6, 8 and so on.

**Cause.** The fix of [2640](2640-start-takes-the-interval.md) times a start by the first answer, which here comes after an event of real work.

**Fix.** Open. From outside, that event looks just like a start of the same length. The fix of 2640 stays, since without it a job never ends, while this costs one more event at a reclaim.

**Test.** `TestALongFirstEventIsNotTakenForAStart`, expected to fail.

**Cost.** None.

**Why no rule serves both.** Take a program that works for one interval before it first looks at its flag, and one that spends that interval starting. Each catches the signal at once, uses a core throughout, answers after the interval, and leaves a changed state. The pilot cannot read that state. If it asks at the first interval, the second never advances. If it asks later, the first works for two.
