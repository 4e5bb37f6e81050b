# 4879: a task's logs, and a new dataset of its outputs, did not tell what was missing

**Found by** an independent model tester of the clients.

**How it showed.** `tess logs TASK` passed over a removed job and exited 0, so a sum of printed results was short. `dataset add --from-task` took a task with left-out work in silence.

**Cause.** A removed job looked like one that had not run. Only `dataset show` and later tasks gave a dataset's warnings.

**Fix.** `logs` prints the rest and then fails, as `get` does. `dataset add` prints the warnings.

**Test.** `TestWhatATaskLacksIsToldWithItsLogsAndItsDataset`.

**Cost.** One more call for such a dataset.
