# 3305: masked sums were lost, and booleans joined by "or"

**Found by** an independent model tester of whole analyses.

**How it showed.** A sum came back masked if any range had none. A failed `ak.all` gave True.

**Cause.** Whatever had `+` was added with it.

**Fix.** A missing number is left out, as `None` is. Booleans and arrays of texts are refused. Narrow integers, which wrapped round in the same silence, are widened when they must be.

**Test.** `test_a_missing_number_is_left_out`, and the two after it.

**Cost.** A function that returned a boolean to count it must return `int(...)`, of events.
