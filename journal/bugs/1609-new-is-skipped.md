# 1609: what `__new__` sets up and `__getstate__` omits is missing

**Found by** an independent model tester of the fixes.

**How it showed.** An `AttributeError` in the job. 0.5.0 was right.

**Cause.** Since 1501 an object is made without its class's own `__new__`.

**Still open.** No fix was tried, for lack of time. Calling `__new__` for such classes would merge the objects that it keeps, in silence.

**Test.** `test_an_object_has_what_new_sets_and_its_state_omits` is expected to fail.
