# A file that was being renewed in a mount appeared empty

**Found by** an independent model tester of the fixes.

**How it showed.** About one job in forty committed a wrong count, with files renewed every 2 ms beside the pilot's `--dir`.

**Cause.** The kernel refuses to bind a file that has just been replaced. That was ignored, and the empty mount point stayed.

**Fix.** The mount point is removed and the bind is tried again while the file exists. After 100 tries the sandbox fails, and the job is run again.

**Test.** `TestAnEntryThatChangesIsNeverShownEmpty`.

**Cost.** None.
