# 4181: a dictionary by event under its file's path was refused

**Found by** an independent model tester of the last mends.

**How it showed.** `{chunk.path: {"n": len(events), "picked": {event: pt}}}` was refused as no sum.

**Cause.** The stand-in for any file became `.*` in a pattern, which matched every number that had been added.

**Fix.** Results name the paths that the stand-in means, and it matches only those keys.

**Test.** `test_sums.py`: "values by event under their file", and `test_a_mean_for_each_file_is_refused_only_if_a_file_is_cut`.

**Cost.** Such a result holds each path once more.
