# 3313: the check at home passed a halved yield

**Found by** an independent model tester of whole analyses.

**How it showed.** With another processor, a signal of 20 for 40 passed beside a count of 4,000.

**Cause.** The 1% was of the sum of all numbers.

**Fix.** Each number must be within 1%. If an array differs by under 1% of itself, or a count by one event, the result is `Unchecked`: rounding does that to a sparse bin, and refusing it would fail sound work.

**Test.** The sessions "half a yield on another processor, beside a large count" and "an event in the next bin on another processor" of `test_checks.py`.

**Cost.** A warning where rounding has moved an event.
