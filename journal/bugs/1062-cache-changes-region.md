# 1062: a cache that was given to another region stalled that region's jobs

**Found by** an independent model tester of the operator's tools.

**How it showed.** A cache was removed and joined again under its name with another `--region`. Jobs whose files it owned never became ready, until the leader changed.

**Cause.** The leader kept a cache's region from its first call, and credited all that it fetched to that one.

**Fix.** A call from another region replaces what the leader knows under that name.

**Test.** `dispatch.TestACachesNameCanPassToAnotherRegion`.

**Cost.** None.
