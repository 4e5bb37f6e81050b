# Jobs of 10,000 inputs took much of the leader's memory

**Found by** reading [an earlier measurement](../request-memory.md).

**How it showed.** 64 such jobs, bound at once, took the leader to about 1 GB.

**Cause.** The scheduler keeps about 300 B for each input of a job that runs or is in its window, and the leader lets garbage grow to four times that. A test for this found that small tasks of such jobs also made the leader spin: a full window asked for them, turned them away for their inputs, and asked again.

**Fix.** One rule says which jobs a full window asks for and takes: those of small tasks, up to 100,000 inputs for each user and class. A pull ends at 16 MiB.

**Test.** `TestAFullWindowTakesOnlySoManyInputsOfSmallTasks`.

**Cost.** Further small tasks of that user wait outside the window.

**Still open.** Running jobs' inputs must stay pinned. The script in `known-issues` first made its files as hard links, which a dataset takes as one file, so it ran one job, and its 565 MiB were the listing's. With 640,000 real files, one run each, the leader's peak in MiB was:

| | `dataset add` | The 64 jobs, after a restart |
|---|---|---|
| As it is | 1,327 | 977 |
| With no extra room for garbage (`GOGC=100`) | 799 | 586 |

So giving up that room, which costs match latency, does not reach the script's 400 MiB. A profile of the listing shows 310 MB live, half of it one map of stamps for each file. Smaller records for listings and for pins have not been tried.

That room now goes by the jobs that run ([a million pilots](../million-pilots.md)), and a listing builds two maps fewer. In three runs of the script in turn, the peak was 927 to 942 MiB, against 1,496 to 1,614 for release 0.6. A listing is still held whole.

A later run peaked at 932 MiB in `dataset add`, while the followers, which hold no listing, had 210. So 400 MiB leaves about 300 B a file, garbage included, and by their types' sizes a listing's records take about 750.
The listing would have to stay encoded through every check, and the scheduler's records for pins would have to shrink too. Neither has been done.
