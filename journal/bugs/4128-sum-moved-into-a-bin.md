# 4128: a sum of weights in a range's own cutflow still counted for each range

**Found by** an independent model tester of the fixes.

**How it showed.** 10,000 for 2,500.

**Cause.** The fix of [3309](3309-weights-counted-for-each-range.md) never compared a tree with a histogram, and of a histogram only the fullest bin.

**Fix.** The first three bins of each output histogram are compared with the sums of weights in the input's short trees. A histogram's first bin counts beside its fullest, if it is at least 100. Comparing all bins was rejected, since one may be equal by chance.

**Test.** `rootfile.TestASumThatIsMovedIntoARangesOwnHistogramIsACopy`.

**Cost.** A range that returns histograms has them read if its input has a tree of up to 64 entries; not measured.
