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

## The exact rules in release 0.7

### Folders

`eos:skims/v3` is within your own folder, `/user/NAME`. A path that starts with `/`, `user/` or `group/` is from the destination's top, and must lie in
your folder or in `/group/NAME` of a group of yours. An admin's own folder is the top. Only a task's owner or an admin may export it.
Who can read the files is up to the destination, even for a `--private` task.

A folder holds one task, and ends as `tess get` would leave it: `0/skim.root`, `0/stdout`, and so on. Each job is copied as it commits. `manifest.json` comes last,
when the task has ended, and says whether it is complete. After a `tess retry`, the new jobs follow, and that manifest is replaced. No other file ever is.
Files are written under `.tess-parts`, and get their names only when they are whole and verified. A job's folder appears all at once, except on S3, in an XRootD cluster, or if it was there before.

| What happens | Result |
|---|---|
| The destination is down, full, or refuses the credential | Delivery is delayed for as long as it takes. `status` and `why` give the cause, and `tess_deliveries_delayed` counts such deliveries. |
| A store or the leader dies | Another goes on. A file that was under way starts again, and one that is there is compared. |
| A different file, or a link, is in the way | The other jobs are delivered. Delivery then stops, and `wait` exits 1. |
| The folder is another task's | The submission is refused if that one is still being delivered. Otherwise delivery stops, and writes nothing. |
| The task may have counted a file twice | It gets no manifest without `export --allow-equal-inputs`. |

`tess export` to the same folder checks every file again and copies what is missing. With `--cancel` it gives that delivery up. Until one or the other, `tess rm` needs `--force`.

An output is sent by a store that holds it, one in the destination's region if there is any, so it crosses at most one link. If no holder may reach the destination, another store passes it on.
Only `transfers` limits it, and not the region's `link`.

| Kind | How a file is verified | What keeps it from overwriting | Limits |
|---|---|---|---|
| Folder | It is synced and read back from the disk. | A folder cannot replace one that has files, and a hard link nothing. | The file system needs hard links. No symlink below the top is followed. |
| WebDAV | By the server's adler32, or else read back | `MOVE` with `Overwrite: F` | No `\` or control character in a name. The server follows its own symlinks, so users must not be able to make any there. |
| XRootD, over HTTP | The same. Set `xrootd.chksum adler32`. | It ignores `Overwrite`, but a folder cannot replace one that has files. | The same. In a cluster, for `manifest.json`, and in a job's folder that was there before, there is only a look before each `MOVE`: another program's file that appears in that instant is replaced. No `?` or `%` in a name, no last character that is a space or not ASCII, and in a cluster no space. |
| S3 | The server checks each part's MD5. | A look first, and `If-None-Match: *` | The keys must be allowed to list. |

Only a folder keeps which files are executable. They are tested against Go's WebDAV server, XRootD 5.9 and SeaweedFS, and not against EOS, dCache or AWS.

### Dropping the stores' copies

With `--deliver NAME:FOLDER --drop-copies` and a durable destination, each job's output is read back from there in full, and then leaves the stores and your quota.
`get`, `logs`, chains and datasets go on working: the stores read the destination for them, and every byte is verified. `export` never drops a task that was not submitted so.

The folder is then the only copy. Leave its files, and `.tess-task` and `.tess-lists`, where they are. A file that is changed or removed is reported as lost, and while the destination is down, readers wait.
Nothing is dropped while a store of release 0.6 is running. After a restore without the stores' log, outputs that were dropped since the backup may be reported as lost, though they are in the folder.

Outputs and logs count for their owner, and for the first of the groups that the owner had at submission. Uploads count only for the user. At either quota, a task is
held before its next job starts, until room is freed and it is released. `tess quota --all` lists everyone.

### Expiry

Nothing expires by default. `--keep 30d`, or the operator's `settings.keep_outputs` for new tasks that give no `--keep`, has a task removed as by `tess rm` that long after it has ended
and been delivered. `submit` says so, and `status` gives the time that is left. `tess keep 17 90d` or `tess keep 17 forever` puts it off.

The time counts only while the grid has a leader, and no clock's jump shortens it. A task stays while a delivery is unfinished or stopped, an unfinished task reads it or waits for it, or a dataset is made of it.
