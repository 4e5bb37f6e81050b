# 3327: one empty sample failed `tess.coffea.run`

**Found by** an independent model tester of whole analyses.

**How it showed.** `Runner` returned the other samples, and tess raised.

**Cause.** `result()` raises if the function was never called.

**Fix.** As in `Runner`, the processor is called for an empty file too. A sample for which it is still never called adds nothing.

**Test.** `test_an_empty_sample_is_left_out`.

**Cost.** None.
