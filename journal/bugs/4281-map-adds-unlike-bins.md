# 4281: `tess.map` added histograms with other edges, and three smaller faults

**Found by** independent model testers of the clients and the pilots.

**How it showed.** ROOT's histograms with uneven bins and equal limits were added by bin number. A `uint8` and a Python integer wrapped round. Each range had a NaN key of its own. `deliver=""` was ignored in a map of one job.

**Cause.** `TH1::Merge` does not refuse those edges. The others were cases that the code had left out.

**Fix.** Other edges are refused, the integer is widened, NaN keys are one key, and an empty `deliver` is refused as in `submit`. A bare text is still joined in order, as a list is, which is what a direct run gives for a text of each event.

**Test.** `test_histograms_with_other_inner_edges_are_refused` and its neighbours in `test_adding.py`.

**Cost.** None.
