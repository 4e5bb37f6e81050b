# 4926: `tess.map` added up a mean after a column was rescaled in place

**Found by** an independent model tester of the fixes.

**How it showed.** An efficiency of 1.002 for 0.186.

**Cause.** That of [4920](4920-change-of-units-is-refused.md). No event of a trial passed the cut, and a number that is always 0 breaks no law.

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
