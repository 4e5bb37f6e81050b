# A job on a hung disk never ended if no other pilot fitted it

**Found by** an independent model tester of the fixes.

**How it showed.** It stayed `running` past its `--time` and `max_wait`.

**Cause.** A stuck attempt was given up only when another pilot took its job, and `max_wait` counts only for jobs that wait.

**Fix.** An attempt that has been stuck on its disk for `max_wait` is given up. Its job then waits like any other. Doing so sooner would throw away work that a disk which comes back would have kept.

**Test.** `TestAJobOnAHungDiskThatNobodyTakesIsGivenUpAfterMaxWait`.

**Cost.** Such a job fails only after twice `max_wait`, and a new leader starts the first count again.
