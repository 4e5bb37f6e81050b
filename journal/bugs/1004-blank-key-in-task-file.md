# A blank `dataset:` ran one job over nothing

**Found by** an independent model tester of the clients.

**How it showed** The job committed a count of 0, and the result was "complete".

**Cause** A key that was blank counted as absent, and the task fell back on one job.

**Fix** A task file's keys that say what is run or read are refused if blank, and `dataset`, `jobs` and `input-task` also as empty lists. The grid refuses `{inputs}` in a task with no inputs.

**Test** `TestATaskFileThatWouldRunOtherwiseIsRefused`.

**Cost** A template must leave such a key out.
