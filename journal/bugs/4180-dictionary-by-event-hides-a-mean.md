# If a result of `tess.map` also has a dictionary of over 100 events, a mean or constant in another inner dictionary can be added up, with no warning.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 2, WRONG. Caused by 5eebdb18: its parent's package refuses the mean. 0.7.0 adds it too (2390).
- Trigger: `{"candidates": {event: pt}, "summary": {"mean": ...}}`: the mean is 264 for 29.6.
- Cause: python/src/tess/witness.py:78 keeps the first 100 flaws by depth and name, so the harmless ones by event push out the real one; trials.py:241 then ends the trials. Try: cap flaws for each parent dictionary, or keep first those that are in `added`.
- Runs: 3 of 3. The control passes.
- Script: `4180-dictionary-by-event-hides-a-mean.py`. Tested on 0e2af04b.
