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

A fifth came to light only on reading the callers again. Whenever the stores have changed, each regional store asks the leader where all its objects belong, so each would have had every volume fetched.
A volume's entry in the state therefore has a byte for each job with that answer, unless all its jobs have the same.

## Results

`TESS_AGED_NIGHTS=WHOLE,ARCHIVED go test ./internal/e2e -run - -bench AgedGrid -benchtime 1x`, with three matchmakers and three stores on one machine of 32 cores, whose load was 30 to 85. Each row is one run.
A restore and a failover are timed until a new job has committed, a new member until it votes, and a store until it has the state again.

| Nights that are whole | Archived | State | Restore | New member | Store's return | Failover |
|---|---|---|---|---|---|---|
| 1/8 | 0 | 73 MB | 5.0 s | 0.9 s | 0.8 s | 0.30 s |
| 1/2 | 0 | 289 MB | 14.8 s | 2.6 s | 2.9 s | 0.23 s |
| 0 | 10 | 74 MB | 6.5 s | 0.7 s | 0.6 s | 0.23 s |
| 0 | 40 | 295 MB | 19.5 s | 2.7 s | 3.2 s | 0.28 s |
| 0 | 90 | 664 MB | 36.5 s | 4.6 s | 5.1 s | 0.21 s |

So a night took 580 MB and now takes 7.4, or about 10 where its jobs' outputs are in several regions. A failover does not depend on the state, and the rest is linear in it: about 55 s for each GB for a restore, and 8 s for the others.
**A whole year was not run,** for want of disk. By that law:

| After a year | State | Restore; the aim is 10 minutes | New member, or a store's return |
|---|---|---|---|
| Before | 210 GB | 3 hours | 28 minutes |
| Now, with four nights whole | 6 GB | 5.5 minutes | 50 s |
| Now, if another task has read every output, and none is removed | 75 GB | **70 minutes** | 10 minutes |

Those leave out the network, and the grids had no load. A restore moves the state three times, which adds 2.5 minutes at 1 Gb/s.

An upgraded grid has all its old tasks due at once. A million jobs, in tasks of 400, moved in under 41 s, while the slowest trivial job took 0.64 s from its submission to its commit.

`TestAGridLastsAYear` in `internal/simgrid` takes the real servers through 370 days in four stops, with a new key for each and the old one retired. Three stops end within the certificates' life, and one outlasts them all. It found nothing.

Seven rules were taken out one at a time, and each made a test in `archive_test.go` fail. The end-to-end tests of chains, reuse, deliveries, retries and two of faults also passed on a build that archives after one second.

## What it costs

- The records have the outputs' copies, and no longer the matchmakers' and the backups' too. Any one disk or site is still survived. But if all copies of a volume go, and those of [its spare](bugs/5402-lost-records-hide-outputs.md), the outputs of up to 5,000 jobs cannot be found, though most may still be on the stores.
- A backup that is restored without the stores' log lists an old task that was removed since, but not its jobs.
- The leader's comparison of the log with the stores, which follows the change of two stores at once, now fetches every volume, one at a time.
- A cancelled attempt's logs, or a handout's usage, are dropped if they first arrive after the move.

## What still grows

| What | A night | Why it stays |
|---|---|---|
| The catalogue's entries of outputs that another task has read, as a merge does | Up to 190 MB | The dispatcher reads entries by number inside its loop, and checks against counting a file twice go by that number. Moving them needs volumes by ranges of numbers, and a rule by which a file keeps its number. `--keep` and `tess rm` free them. |
| Each task's request, counts and states | 7 to 10 MB | See the options above. |
| A tombstone for each attempt that stored nothing | About 30 bytes each, not measured | A store with an old disk must still find them. |

## A crashed store's start

The suspicion was that a store surveys every object before it serves. It does not. In `BenchmarkRepair`, three stores that had no seal answered within 0.05 s of their start with 200,000 objects and with 2 million, while their surveys ran behind.
The survey itself remains after a crash, for [the reasons given before](store-repair.md#a-restart-asks-nothing), and `tess grid --check` waits for it.
