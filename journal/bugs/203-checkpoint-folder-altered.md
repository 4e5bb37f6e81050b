# A checkpoint came back without its empty folders, links, modes and dates

**Found by** an independent model tester of steps and saves.

**How it showed.** Programs that note their place with those counted items twice, after one periodic restart.

**Cause.** State was taken as outputs are: as a pattern, and as plain files.

**Fix.** State has its own lister. The save's note holds each entry's type, mode, date and target, hard links too. What a link leads to in the working directory is saved with it.

**Test.** `TestStateComesBackAsItWasLeft`, `TestASaveMayChangeNoFile`, `TestTheCheckpointIsAPathAndNoPattern`.

**Cost.** A save with links or empty folders has note version 3, and a 0.5.0 pilot that meets one starts the job afresh. Such a pilot ignores modes and dates.
