# A relay whose clock was behind renewed sessions as expired

**Found by** an independent model tester of the core, by reading.

**How it showed.** In a test of the relay, one that was two days behind replaced a pilot's sound session with one that had ended by any right clock. The other relay would refuse that, and during a cut no leader could issue another. It was not shown on a whole grid.

**Cause.** A relay signs a session again with each new directory, and set its end by its own clock alone.

**Fix.** A renewal never brings the end forward.

**Test.** `TestARelayWhoseClockIsBehindShortensNoSession`.

**Cost.** None.
