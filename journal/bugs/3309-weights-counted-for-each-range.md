# 3309: a changed copy of a sum of weights was counted once for each range

**Found by** an independent model tester of whole analyses.

**How it showed.** A skim that dropped one column of `Runs` and added another gave 4,000 for 1,000. So did a friend's `Runs`, a renamed tree and a histogram.

**Cause.** A copy had to be a tree of the input, of the same name, with no column changed, and one side had to have all the other's columns.

**Fix.** A tree with as many entries is a copy too if it repeats a column that is named like a sum, whatever the tree or the column is now called. Histograms and `TParameter`s are compared, and so are friends. Taking any equal column for a copy was rejected, since each range may rightly repeat a run's number or a cross-section.

Still unseen: a sum that is rescaled, moved into a tree or a histogram's later bins, or written in another format; and a count that is copied beside a range's own sum.

**Test.** `rootfile.TestACopyOfATreeIsToldFromARangesOwn`, `TestACopyOfAHistogramOrAParameterIsToldFromARangesOwn`, `job.TestAFriendsTreeThatTwoRangesCopyFailsTheJob`. The files `own-count`, `own-scales`, `own-vector` and `own-name` held the file's whole sum, and so were such copies. They now lack it, and `copy-but-count` and `copy-renamed` have it.

**Cost.** If both an input and a range's output have histograms, up to 2,000 of each are read. It is not measured.

**Replaced** in 0.9, with those tests, by [a rule](../copied-trees.md): a later range cannot read such objects.
