# Tess.map` refuses a sound count or histogram of rare candidates if the function drops repeated events from them.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 3, sound work fails. Caused by 5eebdb18: its parent's package and 0.7.0 give the right result. The journal admits "a lone count of distinct rare events"; the README does not, and it hits histograms in a full cutflow too.
- Trigger: `np.unique(picked.event, return_index=True)` after a cut that 5 (or about 15) of 12,000 events pass.
- Cause: python/src/tess/trials.py:66,136 excuses dropping repeats only if both halves fill the same bin. That cannot be told from 4121 by this trial, so list it.
- Runs: 3 of 3. The control passes.
- Script: `4182-map-refuses-distinct-candidates.py`. Tested on 0e2af04b.
