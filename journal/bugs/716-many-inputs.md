# Jobs of 10,000 inputs took much of the leader's memory

**Found by** reading [an earlier measurement](../request-memory.md).

**How it showed.** 64 such jobs, bound at once, took the leader to about 1 GB.

**Cause.** The scheduler keeps about 300 B for each input of a job that runs or is in its window, and the leader lets garbage grow to four times that. A test for this found that small tasks of such jobs also made the leader spin: a full window asked for them, turned them away for their inputs, and asked again.

**Fix.** One rule says which jobs a full window asks for and takes: those of small tasks, up to 100,000 inputs for each user and class. A pull ends at 16 MiB.

**Test.** `TestAFullWindowTakesOnlySoManyInputsOfSmallTasks`.

**Cost.** Further small tasks of that user wait outside the window.

**Still open.** Running jobs' inputs must stay pinned, and no way round that has been tried. The script in `known-issues` last measured 565 MiB, in one run. `GOGC=100` or `GOMEMLIMIT` trades the garbage for match latency.
