# 4125: a `TVectorD` was refused

**Found by** an independent model tester of the fixes.

**How it showed.** A job that 0.7.0 ran rightly failed.

**Cause.** The fix of 3304 did not list it.

**Fix.** Vectors with equal bounds are added.

**Test.** `test_a_vector_of_root_is_added`.

**Cost.** None.
