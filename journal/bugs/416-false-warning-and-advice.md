# 416: a whole dataset was said to have lost files, and the tutorial's `run-local` failed

**Found by** independent model testers of long histories and of the Python client.

**How it showed.** After `rm` of a failed job and a retry, `dataset show` said that no task could run over the task's outputs. The tutorial's `tess run-local` did not find Python.

**Cause.** A removal counted in any task of the chain, even if a retry had replaced that job. The page left out `--mount`.

**Fix.** A removal counts only where the job does. The page has the option.

**Test.** `userapi.TestARemovalThatARetryMadeGoodSpoilsNoDataset`.

**Cost.** None.
