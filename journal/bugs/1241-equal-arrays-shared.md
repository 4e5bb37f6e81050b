# 1241: equal numpy arrays became one in a job

**Found by** an independent model tester of the fixes.

**How it showed.** Filling one changed the other, and the wrong result committed.

**Cause.** The fix of 1129 wrote equal bytes as one object, and numpy uses those as an array's memory.

**Fix.** Only the bytes of code are joined.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with equal arrays.

**Cost.** None measured.
