# A link that had become a folder was not noticed behind a resent link

**Found by** an independent model tester of the fixes.

**How it showed.** `cfg/current -> 2018` was replaced by a folder with another cut. The retry was accepted, and committed the old one.

**Cause.** The fix of 2225 compared each of the task's folders once, whatever it was compared with, and believed any link that leads off the machine.

**Fix.** It compares each pair once. A link that cannot be followed here must have the same target on both sides.

**Test.** `client.TestALinkThatHasChangedBehindAResentOneIsNoticed`.

**Cost.** None.
