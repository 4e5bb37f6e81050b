# With a client of 0.7.0, `export` exited 0 over a removed job

**Found by** an independent model tester of the fixes to access and deliveries.

**How it showed.** It printed "Exported 2 jobs" of 3.

**Cause.** The grid gave the delivery's state as `done`, and only a new client read the count of removed jobs.

**Fix.** Such a delivery's state is `stopped`, with the reason. It does not keep `rm` from removing the task.

**Test.** `TestExportVouchesOnlyForWhatTheFolderHolds`.

**Cost.** None.
