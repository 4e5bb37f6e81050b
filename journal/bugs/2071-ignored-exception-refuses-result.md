# 2071: a traceback on stderr made result() refuse

**Found by** an independent model tester of `tess.map`.

**How it showed.** After "Exception ignored in `__del__`", a right result was refused for lack of `main.py`.

**Cause.** Python opens the source for such a traceback from C, so the look seemed to be the function's.

**Fix.** The hooks for ignored exceptions and for threads are wrapped, and what they look for does not count.

**Test.** `test_a_traceback_that_python_prints_is_no_lack`.

**Cost.** None known.
