# 1608: objects that their class keeps merge in a result

**Found by** an independent model tester of the fixes.

**How it showed.** `[(up, 1), (down, 2)]` came back as `[(down, 1), (down, 2)]`, as in 0.5.0.

**Cause.** Results are written by plain cloudpickle, so loading calls the class's own `__new__` without arguments. 1501 covers only the way to the job.

**Still open.** No fix was tried, for lack of time. The next thing to try is `reducers.instance` in the worker's pickler.

**Test.** `test_objects_that_their_class_keeps_stay_apart_in_a_result` is expected to fail.
