# 6709: a chunk's calls got later values of an argument

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A generator yielded one dictionary, which it changed for each point of a scan. With `chunksize=3`, `Executor.map` ran three calls at every third point.

**Cause.** A chunk was gathered first, and pickled afterwards.

**Fix.** Each argument's state is noted as it is yielded. A call gets that state if the argument has changed by the time the chunk is full, and otherwise the argument itself.

**Cost.** Arguments that do not come from lists, tuples or ranges are pickled twice more.

**Test.** `test_a_chunk_of_calls_has_its_arguments_as_they_were_yielded`.
