# 1507: an Enum with arrays in its values failed every job

**Found by** an independent model tester of the fixes.

**How it showed.** "The truth value of an array is ambiguous".

**Cause.** The fix of 1332 compared the values with those of the import's class.

**Fix.** Values that cannot be compared count as different, so the job builds the caller's class.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with an Enum of arrays.

**Cost.** None.
