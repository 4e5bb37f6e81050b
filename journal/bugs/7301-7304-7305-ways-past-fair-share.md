# Streams, scouts and priorities went past fair share

**Found by** an independent model tester of the scheduler.

**How it showed** One large streaming task took every slot (7301), and so did 100 tasks of 21 jobs (7305). One waiting job with a priority starved all its owner's other tasks (7304).

**Cause** Streams and scouts got an early turn whatever their user had had. An outranked job was posted behind everybody else's, also if the job that outranked it could not start. The new test found a third cause: leads were counted in the mean length of all waiting jobs, so one very long job lent every user hours of the whole grid.

**Fix** `MayJump` decides every early turn by the user's lead. A slot chooses its user with no regard to priorities, and then takes that user's highest job that fits (`matching/priority.go`). Leads are counted in at most four times the length of the jobs that finish.

**Test** `TestTheRulesHoldBesideEachObstacle`, in the cases with these numbers. A part of 7305 is open: `TestKnownTheEarlyTurnsOfManyUsersFillASmallGrid`.

**Cost** A heavy user's streams and scouts may wait for that user's share. [The three rules](../three-rules.md) has the nights' figures.
