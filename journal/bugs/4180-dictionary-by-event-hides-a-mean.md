# 4180: a dictionary by event hid a mean beside it

**Found by** an independent model tester of the last mends.

**How it showed.** `{"candidates": {event: pt}, "summary": {"mean": ...}}` gave a mean of 264 for 29.6, with no warning.

**Cause.** A value by event is no sum, but harmless. A result kept only its first 100 flaws, so those pushed the real one out. Likewise the first law that found a flaw ended a trial, and many flaws ended all trials.

**Fix.** The cap and both short cuts are gone. Flaws share their sentence, so they take about as much room as the keys that they name. Ranges that fill an untried number a second time have six trials of their own, since keys by file used up the others.

**Test.** `test_sums.py`, a table of sound and unsound analyses, also side by side.

**Cost.** A dictionary by event now has up to six trials in each process, each with 14 rounds of copies in place of 32. Not measured on a benchmark.
