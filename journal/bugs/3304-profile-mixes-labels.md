# 3304: ROOT's objects were joined with whatever `Add` they had

**Found by** an independent model tester of whole analyses.

**How it showed.** A labelled profile gave 25 for a mean of 10. A `TList` had one range's events.

**Cause.** `Add` goes by a bin's number for a profile, appends for a list, and changes a `TEfficiency`'s weight.

**Fix.** `rootsums.py` joins only histograms, efficiencies and sequences of them. It uses `Add` where axes and labels are equal, and otherwise `Merge`. Members are joined by name. Anything else with an `Add` is refused.

**Test.** `test_labelled_bins_are_joined_by_label`, and the three after it.

**Cost.** The axes are compared at each join; not measured.
