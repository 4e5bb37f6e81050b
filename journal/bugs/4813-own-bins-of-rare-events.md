# 4813: histograms of rare events that chose their own bins were added up

**Found by** an independent model tester of the clients.

**How it showed.** `np.histogram(met[met > 200], bins=10)` gave 244 in its first bin for 298.

**Cause.** A bin had to be wrong to the same side in all 32 rounds, and with a few dozen events some round is right by chance.

**Fix.** An array is also refused if no shuffle or seed ever changes it, and in half of the rounds its parts have the whole's total at other places. Asking for the same total spares numbers that are rounded.

**Test.** `test_a_histogram_of_rare_events_may_not_choose_its_bins`.

**Cost.** None for sound work. Negative bins of rare events that are clipped to 0 may still pass, as a part of 2390.
