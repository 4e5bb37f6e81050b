# 4923: a `TF1` of `NSUM` or `CONV` was refused

**Found by** an independent model tester of the fixes.

**How it showed.** Its job failed, though ROOT streams it whole. So did one that returned a null `TF1` or `TTree`.

**Cause.** The fix of [4802](4802-root-objects-come-home-hollow.md) refused every function with no formula.

**Fix.** Both kinds come home again.

**Test.** `test_an_object_of_roots_comes_home_whole_or_is_refused`.

**Cost.** None.
