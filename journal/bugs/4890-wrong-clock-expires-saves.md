# A server that started with its clock ahead deleted all its saves

**Found by** an independent model tester of the core, by reading. On processes, with the files dated back 30 days, a job went back to its start; it now goes on from its save.

**How it showed.** A cache or store that found its saves dated over 15 days back deleted them a lease after its start, though their jobs were waiting. A wrong clock does that, and so does a long shutdown of the grid, during which no job's timer runs.

**Cause.** Expiry went by the files' dates alone.

**Fix.** A save expires only once the process itself has run for that long. Until then an old date only makes the server ask the leader which jobs have ended.

**Test.** `checkpoint.TestSavesThatSeemOldAtTheStartGoOnlyIfTheirJobsHaveEnded`. `TestProgressOutlastsAHold` had expected a date alone to end a save. Its leader now says that the job has ended.

**Cost.** The save of a task that a restore has dropped stays until 15 days after the server's last start.
