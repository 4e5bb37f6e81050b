# A failed piece waited for a region whose machines it avoided

**Found by** an independent model tester, in a [recorded run](../promises-0.9.md#the-second-check) of `ops`.

**How it showed.** A piece had failed three times in one region. It then stayed queued on an idle grid for 78 s, until the run ended. `tess why` said that four pilots had room, and that its inputs were ready.

**Cause.** A piece with large outputs waits a quarter of a typical job's time for the region that has its save. It did so even when it would take no slot there.
That stall was not reproduced, and 141 tasks of its shape ran well by themselves. But a build that printed these waits showed 712 of over half a second in a run with the same seed, and the longest was 4,925 s.

**Fix.** A job does not wait for that region if another has a machine that it avoids less.

**Test.** `TestAFailedJobDoesNotWaitForARegionWhoseMachinesItAvoids`

**What stays (5306).** The waits were so long because the typical job was taken to last up to 33,000 s, where jobs took seconds. With no faults it reached 13,000 s within 20 s, and at `778eda0c` it never passed 90 s.
At each jump, the longest waiting job was of a task with `--entries`. The likely cause is in `Grid.Learn`: a task's first piece may be a ten-thousandth of a file and mostly its start, its time is divided by that share, and later small pieces are then ignored.
