# 4182: a count of rare candidates was refused if the function dropped repeated events

**Found by** an independent model tester of the last mends.

**How it showed.** `np.unique(picked.event, return_index=True)` after a cut that 5 of 12,000 events pass.

**Cause.** A trial gives each event twice, and such a count then stays as it is, like a maximum. It was excused only if both halves of a range filled one bin.

**Fix.** If a trial finds a flaw, it gives the copies event numbers of their own (`twins.py`). If a number then changes, and not with the size of the new numbers, the function drops repeats, and the trial starts again with such copies. So a maximum of distinct candidates is still refused.

**Test.** The analyses of distinct events in `test_sums.py`.

**Cost.** Up to 90 more calls in a trial that has found a flaw. A function that drops rare repeats by a column of lists is still refused.
