# `$(Cluster)` changed in a retry

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** A retried job wrote `hist_2.txt` beside the others' `hist_1.txt`, and the next task was short and complete.
- **Cause:** It was `$TESS_TASK`, the retry's own id.
- **Fix:** The leader starts a retried job's script by setting that to the first task's id, which mends tasks that 0.5.0 stored too. The program still
  sees the retry's id, unless 0.5.0 submitted the task.
- **Test:** `TestARetryOrMergeChangesOnlyWhatItNames`
- **Cost:** No logged command changes. A retry that a leader of 0.5.0 plans keeps the fault.
