# 2166: logging an object with a sent file's path cost the result

**Found by** an independent model tester of `tess.map`.

**How it showed.** With ROOT, `result()` raised after a dataclass with such a path was logged.

**Cause.** The fix of 2064 excused only a use by `logging` itself, and not by a `__repr__` that it calls.

**Fix.** Any use while `logging` makes a message is excused.

**Test.** `test_an_object_that_holds_such_a_path_may_be_logged`.

**Cost.** None.
