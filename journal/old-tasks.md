# Old tasks leave the replicated state

## The problem

Every task stayed in the matchmakers' state until its owner removed it, and by default nobody does. That state is sent whole to each new member, to three stores and into each backup, and a restore reads it three times.

`BenchmarkAgedGrid` in `internal/e2e` runs one real task of 250 jobs with four inputs each, and copies its records 8,000 times for each night of 2M jobs.

| What one such task adds | Bytes | For each job |
|---|---|---|
| Its jobs' histories | 52,830 | 211 |
| Its jobs' plans | 5,523 | 22 |
| Its request, counts, key, listings, and a state byte for each job | 772 | 3 |
| Visits, which [already move to the stores](visits.md) | 20,620 | 82 |
| The catalogue's entries of its outputs, once another task reads them | 23,780 | 95 |

So 99% of what stays is histories and plans, and nothing in memory grows: only open tasks are there. The copies get a longer, random host, which makes a job 290 bytes.

## Options

| Option | Verdict |
|---|---|
| Compress the state, and restore in one pass | Not built. It gains a factor of perhaps ten, and a year needs a hundred. |
| Keep old records in every member's database, and send them once in the background | Not built. Commands change old records (`rm` of one job, late logs), so a member could not apply the log until it had them all, and nor could a restore. Its costs are not flat. |
| Move whole tasks out | Not built. Listings, keys, quotas, expiries and chains read each task's request and counts, some inside the log's apply. They are 1% of the bytes. |
| **Move histories and plans to the stores, in immutable volumes** | Chosen. The stores already repair, scrub and drain objects at a cost that follows the damage, and an index needs to last only as long as the outputs that it finds. |

The rules are in `internal/control/queue/archive.go`. These were the choices within them:

| Question | Chosen, and why |
|---|---|
| When a volume is deleted | With its task's outputs, since its name is under their prefix. There is no new tombstone, and no backup can name a volume that went sooner. |
| How to change an archived job | One history is brought back, and overrides its copy. Bringing back a whole volume would leave an object that older backups need and nothing names. |
| How to know that records have not changed since they were read | A count of changes. I first meant to log a digest. But a member of 0.8 keeps unknown fields at a record's end, so members may hold different bytes, and some would have refused what others applied. |
| Who may wait for the stores | Only a reader that asks for it. A place that was overlooked then fails with a typed error, and cannot stall the dispatcher. Bindings and deliveries wait three seconds at most. |
| When | After four days, which is as far back as a new leader looks for the files that tasks have used. No rule rests on that time, and tests set it to a second. |

Four places took a missing history for a fact, and would have done harm with a simple move. A repeated handout would have tombstoned its own committed output. An input would have been refused as removed,
a store would have been told to give up a damaged copy, and `rm` of one job would have done nothing and said so.
