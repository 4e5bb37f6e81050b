# 8750: a finished job held its slot for up to 2 s while its pilot looked at its columns

**Found by** a model, in the history of a night of 1,000 slots on 28 machines, while [asking why matches were slow](../tail-on-machines.md).

**How it showed.** One match in ten took a second or more, and the same attempts committed as late. So the pilot had been slow to say that the job had ended.
These are the times from a program's end to its pilot's next binding, in the two regions with wide links. They include about 0.045 s by which the clocks differed.

| Attempts | How many | Typical | Slowest 10% | Slowest 1% |
|---|---|---|---|---|
| Inputs were copied | 2,097 | 0.07 s | 0.16 s | 0.9 s |
| Streamed, and among their task's first 16 | 2,011 | 0.13 s | 1.96 s | 2.3 s |
| Streamed, and later | 1,150 | 0.08 s | 0.36 s | 2.1 s |

**Cause.** A streaming task's first 16 attempts, and then one in 64, [say which columns they read](../learning-columns.md). The last look reads the files' descriptions from a cache, for up to 2 s, and it came before the slot was offered again.
A busy cache makes it last that long. One machine never showed it, since nothing queues there.

**Fix.** The pilot offers the slot first, and looks afterwards. The lesson still goes out before the report.

**Test.** `TestASlotIsOfferedAgainBeforeTheLastLookAtItsColumns`.

**Cost.** None that we know. Such an attempt's commit still waits for the look. The gain is 2 s of a job that takes 35 minutes, so it matters mostly to short jobs.
