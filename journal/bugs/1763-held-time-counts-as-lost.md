# 1763: a held job's saved time counted as lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a hold and a release, `tess usage` gave 2 s useful and 20 s lost for a job that lost nothing.

**Cause.** A hold ends the attempt in the log before its pilot has said what it saved.

**Fix.** The operation that tells of an attempt which went on also gives its saved time, and the books move that once. The day must be the same.

**Test.** `queue.TestTheSavedTimeOfAHeldJobIsUseful`.

**Cost.** One field in a gated operation, and one in the attempt's record.
