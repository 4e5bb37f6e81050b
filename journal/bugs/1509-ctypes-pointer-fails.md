# 1509: a C function that takes a pointer failed every job

**Found by** an independent model tester of the fixes.

**How it showed.** "PyCPointerType has no attribute `__mul__`".

**Cause.** The fix of 1341 sends prototypes, and the types that ctypes derives went by value.

**Fix.** Pointer, array and `ndpointer` types are derived again in the job.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with C functions that take pointers.

**Cost.** None.
