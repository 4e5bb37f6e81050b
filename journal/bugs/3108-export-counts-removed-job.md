# 3108: An export counted a removed job

**Found by** an independent model tester of outputs.

**How it showed.** After `tess rm 1.1`, `export` said "Exported 3 jobs" and exited 0, with two in the folder.

**Cause.** A job with no output was logged as done, like any other.

**Fix.** A delivery counts such jobs apart, and `export` and `wait` fail as incomplete, unless the folder's earlier manifest lists them and their files are checked.

**Test.** `TestExportVouchesOnlyForWhatTheFolderHolds`

**Cost.** New fields in the log, so such a delivery waits until all matchmakers are upgraded.
