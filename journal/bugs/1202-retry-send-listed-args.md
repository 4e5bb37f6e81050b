# A retry refused a path that listed jobs name

**Found by** an independent model tester of the fixes.

**How it showed** `retry --send cards/a.txt` was refused as unclear, though the task was sent just that.

**Cause** The fix of 1013 sends such a file under two names, and the retry looked for the reason only in the command.

**Fix** It searches the listed jobs' arguments too. Open: this is for a path typed as the jobs spell it; one file in a folder that they spell still needs `--send-as`.

**Test** `TestARetryMendsAFileThatListedJobsName`.

**Cost** A search of the jobs for each such path; not measured.
