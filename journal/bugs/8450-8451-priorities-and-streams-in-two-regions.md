# In two regions, a priority or a stream took every slot

**Found by** an independent model tester of the scheduler's three rules.

**How it showed** On twelve slots in two regions, a user gave one of two large tasks `--priority 1`. In 30 s she started 170 jobs, and a user who had used nothing started none (8450). Release 0.9.0 shared them evenly. One large `--stream` task did the same (8451), as on 0.9.0.

**Cause** Fair share orders users only within a board. The fix of 7301 and 7304 posted streams, and a user's highest priority, on the board of jobs that are tied to a region. In one region every job is there, so no test saw it. In two, jobs that can run anywhere are on the next board.

**Fix** Only the plan chooses between those two boards. A favoured job is first among its user's on whichever that is, and a priority acts once the user has been chosen.

**Test** `TestNeitherAPriorityNorAStreamPassesAnotherUsersJobsThatCouldRunAnywhere`.

**Cost** The table of nights barely moves, and `real-8k` was not measured. From reading, a wide job of high priority that can run anywhere may wait behind its user's narrow jobs that are tied to a region, unless it is small or in turn.
Jobs that `--site` ties to a region still pass fair share (8452). That needs the two boards to be compared by share, which changes the night, and was not tried.
