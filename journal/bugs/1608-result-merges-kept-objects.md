# 1608: objects that their class keeps merge in a result

**Found by** an independent model tester of the fixes.

**How it showed.** `[(up, 1), (down, 2)]` came back as `[(down, 1), (down, 2)]`, as in 0.5.0.

**Cause.** Loading a result called the class's own `__new__` without arguments.

**Fix.** The job tries that call. If it gives neither a new object nor the same one, the object is made without it. As a key, such an object is refused unless its copies are equal.

**Test.** `test_objects_that_their_class_keeps_stay_apart_in_a_result`, `test_a_result_is_what_was_returned_or_is_refused`.

**Cost.** A look at each object's class. Not measured.
