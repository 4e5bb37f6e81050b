# `sort | head` had every cold streamed step thrown away

**Found by** an independent model tester of the fixes.

**How it showed.** A job read twelve cold files to their ends, and printed a line of each with `head`. Every step ran twice.

**Cause.** The [fix for a stall behind a pipe](3209-stall-behind-a-pipe.md) counted any broken pipe just after a stall.

**Fix.** A broken pipe counts only if some process had exited while the read waited. A process that another signal ends still counts.

**Test.** `TestAProgramThatEndsAProcessAroundAStallSpoilsTheRun`.

**Cost.** The supervisor tells of processes' exits, at most a hundred times a second. A reader that leaves by its own clock only after the stall now looks like `head`.
