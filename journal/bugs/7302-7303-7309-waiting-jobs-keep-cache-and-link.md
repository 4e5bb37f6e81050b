# Jobs that could not start kept the cache and the link

**Found by** an independent model tester of the scheduler.

**How it showed** The inputs of 40 jobs that waited for one busy machine filled a cache, and another user's jobs did not start beside idle slots (7302). Such jobs booked a link's whole budget for streams (7303). A job with large inputs was overtaken without end by jobs with small ones (7309).

**Cause** Room and budget went to whoever came first, however far back in line, and nothing gathered room for a job that had been refused.

**Fix** A job has a standing: it fits an idle slot, is next in its feed, or is further back (`state/standing.go`). It takes room and budget from those that stand lower. Room for running jobs is gathered for one refused job at a time (`staging/claims.go`).

**Test** `TestTheRulesHoldBesideEachObstacle`, and `TestJobsWithSmallInputsDoNotKeepALargerOneOutOfTheCache`.

**Cost** Inputs that were given up cross the link again. A link can be overbooked until the sweep has come round. Slots stand idle while room is gathered.
