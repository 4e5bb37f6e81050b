# Two pilots of one bad host confirmed each other's failures

**Found by** an independent model tester of the fixes, by reading.

**How it showed.** Not seen in a run. A step that failed under two pilots of one host could be left out, though another host had not tried it.

**Cause.** Any other pilot counted as another machine.

**Fix.** Only another host confirms, unless the scheduler has found no other host for the job. Then another pilot does, as before.

**Test.** `TestPilotsOfOneHostConfirmEachOtherOnlyIfThereIsNoOtherHost`.

**Cost.** One more move in that case; not measured.
