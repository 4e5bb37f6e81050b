# 1735: `dataset=filter(...)` ran one job with no dataset

**Found by** an independent model tester of the clients.

**How it showed.** The task had no inputs.

**Cause.** The check for an empty list, from the fix of 1343, used the iterator up.

**Fix.** It is read once.

**Test.** `test_datasets_may_come_from_an_iterator`.

**Cost.** None.
