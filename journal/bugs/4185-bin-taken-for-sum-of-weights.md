# 4185: a bin that equalled a number in `Runs` failed a sound job

**Found by** an independent model tester of the last mends.

**How it showed.** Two ranges had 9 events in a first bin, and the RNTuple `Runs` had `nLHEScaleSumw` = 9. Likewise with weights of 1, four ranges and four objects in each event.

**Cause.** The fix of 4128 took an array's counter for a sum, and any equal number for a copy.

**Fix.** A field `nX` beside a field `X` is passed over, as a tree's counter is. A whole sum that is under 1,000, or is the file's number of events, counts only in a histogram of one or two bins, or with a name such as `cutflow`. Passing over all small whole sums was rejected, since it would let true copies through.

**Test.** `rootfile.TestASumThatIsMovedIntoARangesOwnHistogramIsACopy`.

**Cost.** Such a sum that is copied into a longer histogram of another name is unseen again.
