# 4450: a histogram by entry number was refused

**Found by** an independent model tester of the fixes.

**How it showed.** It was called no sum over events.

**Cause.** Copies of events get later entry numbers, so the first bins did not grow.

**Fix.** A number is excused if the same events fill other places further on in the file.

**Test.** "a histogram by entry" in `test_sums.py`.

**Cost.** None.
