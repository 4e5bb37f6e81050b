# One pilot could raise a warning of a slow store

**Found by** a test on an overloaded grid.

**How it showed.** With under 50 pilots, the word of one was enough to call a sound store slow.

**Cause.** The warning needed over a fiftieth of the pilots.

**Fix.** It also needs two of them, unless there is only one.

**Test.** `TestOnePilotOfFortyNineRaisesNoWarningOfASlowStore`.

**Cost.** None.
