# Delivering outputs

## The problem

The only way out of the grid was `tess get`, to one machine. A night writes 220 TB, and the heavy night 0.8 PB from 5M jobs. Only `tess rm` freed the stores.
Independent model testers, as physicists and as operators, both ranked this first.

## Who copies

| Option | Judged by reasoning; only the last was built |
|---|---|
| The job | It would hold the credential, keep its slot while the destination is down, and write before the commit, so that two attempts could both appear. |
| A mover role, or the leader | Bytes would go from a store to it, and then out again. |
| Stores ask for work | The log does not say which store has an object, so every store would be offered every job. Orders would need leases. |
| The leader calls a holder | Heartbeats already tell a long call from a dead store. One question finds the holders of up to 1,024 outputs. |

The price is that a change of leader ends the copies under way, and they start again.

The log has a record for each delivery and a bit for each job, and the leader has at most 1,024 jobs of a delivery in hand, fewer as there are more deliveries.
`queue.BenchmarkDelivered`, with 250,000 jobs and 70 of one task to a command: 3.2 B of log and 0.9 µs a job. Finding the last undelivered job takes 12 ms, so a delivery is looked at for at most a tenth of the time.
`--drop-copies` adds a tombstone for each job, until the task is removed. The manifest needs each job's list of files, which is not logged: stores return it, the leader remembers up to 128 MiB, and asks again for the rest.

## What the servers really do

Checked against XRootD's source at 5.9.2, AWS's pages on conditional writes, and the running servers.

| We assumed | We found | So |
|---|---|---|
| XRootD's `MOVE` heeds `Overwrite: F` | It never reads the header, and calls `rename(2)`. | A job's folder is moved whole, which fails if the target has files. Single files get a look first, and the log refuses two open deliveries whose names could meet. |
| It decodes `Destination` | It does not. | It is sent raw, and `%` is refused in case a later release does. |
| A manager knows of a renamed file | It hears a moment later, in a line of text, and never found one with a space. | We ask again for 3 s, and refuse spaces in clusters. |
| A redirected `PUT` sends no body | Go sends it, to keep the connection. The manager then answered the next request with a `200` of two bytes. | Until a server has taken a file itself, each `PUT` asks first and closes its connection. |
| A `MOVE` of a missing source does nothing | Go's WebDAV server deletes the target first. | The source is looked for just before. A store that is paused in that instant, across a later retry, can still leave no manifest, though never a wrong one. |
| A mark that differs is another task's | A maintenance page differs too, and stopped deliveries for good. | A refusal lasts only if a real mark has been read. |
| Tidying cannot hurt a write | It can empty a folder that is being filled, which is then moved with files missing. | Each file is looked for after the move. |

SeaweedFS heeds `If-None-Match`, `If-Match` and `Content-MD5`, but takes no conditional write for about 20 s after its start, which first looked like our slowness.
`os.Root` would follow a link into another user's folder, so each element is opened with `O_NOFOLLOW`.

## Speed

The roofline is the destination's own: one synced write or one `PUT` for each file. `e2e.BenchmarkExport` measures that beside `tess export`, into one folder, which makes it too slow for small files.
These are single runs on a shared machine with a load of 45 to 70 on 32 cores, so only the CPU seconds and large differences mean much.

| Outputs | To | File by file: s, stores' CPU s | A folder at once: s, CPU s | Plain writes in the two runs, s |
|---|---|---|---|---|
| 3,000 jobs of three small files | folder | 5.0, 16 | 2.3, 9.3 | 7.8, 4.7 |
| | XRootD | 16.3, 82 | 5.7, 25 | 15.1, 17.1 |
| | S3, which has no folders | | 4.3, 8.1 | 2.1, 2.4 |
| 6 of 150 MB | folder | 0.72, 2.7 | 1.04, 3.0 | 0.55, 0.84 |
| | XRootD | 2.1, 1.4 | 2.2, 1.6 | 1.8, 1.9 |
| | S3 | | 3.9, 2.8 | 1.2, 3.7 |

XRootD closes its connection after each error, and file by file there were two 404s for each file; now there is one for each job. Its 8 ms of CPU a job is still high, and was not profiled. S3 takes two requests a file, since some servers ignore the condition.
The slowest case does 530 jobs a second on three stores, and the heavy night needs 140. A task of one job takes 0.12 to 0.19 s with `--deliver`, and 0.06 to 0.10 s without.

With 2,000 tasks waiting for a folder that was away, the matchmakers used a third of a core and the stores a quarter, idle work included: each delivery tries by itself, every quarter of a lease. All were there 16 s after it returned.
One probe for each destination would cost less, but one user's full folder would then hold up everyone.

Not measured: distance. A file is one stream to WebDAV or XRootD, so across an ocean it is `transfers` that fills a link. Deliveries do not obey a region's cap.

## Dropping copies

Readers must find a dropped output. A stub object on the stores would need two copies, repair, and holders that may reach the destination. Instead the parcel's head goes to `.tess-lists`, where the commit's hash proves it,
and a store that has a tombstone asks the leader where the folder is. Clients and caches did not change. Such a read needs a leader.

A store that may not reach the destination first answered "not found". With another store behind on its tombstones, a sound output could then have passed for lost. Now only a store that reads the folder's mark, and not the file, says so.
Before anything is dropped, a second store must see the mark, since the first may have written under an empty mount point. That is skipped if only one store is listed.

After a restore that lacks the stores' log, outputs that were dropped since the backup are reported as lost if their task was still open in it. They are at the destination.

## Quotas and expiry

Older commands never counted groups, so the first `GroupQuotas` adds up all tasks once. Two slips were caught: the sum of what all users store counted groups too, and a group listed only for its quota got a weight, which its members would have had to divide.

Expiry runs on the queue's age, as other timers do. The age lags by up to a sweep, so a time counted from a task's end could pass a minute early. The next sweep starts it instead.

## Faults

`e2e.TestPromisesHoldForDeliveryWhileNodesAndDestinationsFail` passed on seeds 1 to 4, with 144 tasks on seeds 2 and 3, and under the race detector on 4. It fails without the verification, the tidying, or the check of the mark.
`replay --deliver` of `faults` 7 (`--scale 0.08 --regions 3 --data 0.3`) delivered 547 jobs of 102 tasks with no violation, before folders were moved whole. Seed 8 did so afterwards, with 583 jobs of 103.
