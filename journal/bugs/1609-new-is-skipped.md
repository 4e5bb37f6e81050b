# 1609: what `__new__` sets up and `__getstate__` omits is missing

**Found by** an independent model tester of the fixes.

**How it showed.** An `AttributeError` in the job. 0.5.0 was right.

**Cause.** Since 1501 an object is made without its class's own `__new__`.

**Fix.** A class with its own `__getstate__` has its `__new__` called, and the object is used if nothing else refers to it. Objects that their class keeps still stay apart.

**Test.** `test_an_object_has_what_new_sets_and_its_state_omits`.

**Cost.** What else that `__new__` does happens once more.
