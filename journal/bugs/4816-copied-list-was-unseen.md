# A histogram in a copied `TList` was counted once for each range

**Found by** an independent model tester of the clients.

**How it showed.** Each of three ranges copied a list that held the file's sum of weights, and `hadd` gave 37,036.5 for 12,345.5.

**Cause.** The check of [3309](3309-weights-counted-for-each-range.md) looked only at objects that have keys of their own.

**Fix.** It now finds the histograms and parameters in a `TList`, `THashList` or `TObjArray`, at any depth, and judges them like the others. To compare a key's bytes was rejected, since a list refers to its classes by offsets that change with the key's name, and a range may add members of its own.

**Still open.** Other classes, such as `THnSparse`, `TProfile` and `TEfficiency`, are not compared, nor is a histogram of over 1 MiB or a list of over 32 MiB.

**Test.** `TestACopyOfAHistogramInAListIsToldFromARangesOwn`. `TestACopyOfASparseHistogram` is expected to fail.

**Cost.** An input's lists are unpacked for each range that returns a ROOT file. It is not measured.
