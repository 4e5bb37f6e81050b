# Exact rules that the manual of 0.9 leaves out

These passages stood in the manual until 0.9, and still held when they were [taken out](manual.md#the-manual-of-09). Each gives a threshold, a mechanism or a rare case that a reader seldom acts on.
They are here as they stood, under the page that now has the shorter account. Nothing keeps them current.

## [design/data.md](../docs/design/data.md)

Origins make trees by day, in the turns that readers leave free. A file that is wanted sooner waits its turn for a pass, which leaves a temporary copy on the origin's disk, so that a remote archive sends the file only once.
The number of turns grows until one more pass would only slow the others. The origin tells a waiting cache of each step that the pass makes, and the cache asks a mirror only when those stop.

A file that it has seen counts as present until its own folder lists other entries and not that one, or until an admin says that it is gone.
Until then jobs wait, and a dataset that would be short is refused.
A cache calls a file missing or damaged only when every origin or store has refused it, and the leader has then confirmed that there is no other to ask.

Servers say when each request reached them, so a cache whose requests wait behind what it serves asks further ahead, while one that meets a queue on the link holds back.

A cache stores a file in segments of 64 MiB, each of which holds only the blocks that were fetched. Blocks are never synced, and the index is only a hint. After a power cut, whatever fails its check is fetched again.
A cache with several disks puts each file on one that has room beside the files that jobs need, and spreads a file over all of them if it is larger than an eighth of each. It sets aside a disk that fails. Flash holds extra copies of the files that are about to be read, and never the only copy.

Blocks lie on disk in the clear, each with a checksum. A reader sends its requests inside TLS. The blocks come back beside TLS on the same connection, encrypted under a key that is made for that one reply.
So a proxy that inspects TLS breaks the connection.

If no cache will take it, it goes to two central stores. A store keeps large saves in up to 45% of its room, which is its disk less a small reserve, since each must fit beside the one that replaces it. It drops them within about a lease of their job's end. Because a whole region can be lost, the caches also send spare copies to a store, within 3% of the region's outgoing link. In practice that covers only small saves.

**Each piece of content is sent and written once.** A save is a list of members under one hash, and a cache asks only for those that it lacks. It appends them to the file of the save before, and writes a new file once half of that is waste, or an eighth if room is short.
A file of state over 512 KiB is cut into packed chunks of 256 KiB at fixed offsets, so a change in place costs its chunks, and an insertion costs all that follows. Logs are not cut.
Pilots seal each save with a key from the binding, which no cache or store has. The log has the hash of a finished piece's outputs.

With `--auto-save`, the first image is taken after 5 minutes, and then one every √(2 × cost × life), up to 30 minutes. Pauses take at most 1% of the time within that. The cost is the last image's pause and the time to send it, and the life is how long the site's machines have lately lasted.
On notice, a save of over 4 MiB crosses the site's link once, and its cache makes the second copy. Each cache takes four of a site's last saves at a time, smallest first.

A job that resumes asks the caches of every region where it has run, and then the central stores. It takes the newest save that verifies. If servers that may have a newer one are silent, it waits for them for as long as the work at stake took.
Attempts on the two sides of a cut, and those that relays started, leave separate lines of saves. The job reads how far each line has got from the saves themselves, and takes the furthest: by steps, then by processor time, or by run time if the program uses little.
When a cut ends and the leader hears of an attempt that has saved over a lease more than the live one, it stops the live one, and the job resumes from that save.
Within one step, that takes four times the live one's run time, since machines differ. With less, the live one runs on, and is [raced](../docs/design/scheduling.md) from the other save.

The sandbox runs at a higher priority than the program, so this holds however busy the machine is. In the same way, a job's next step is stopped if the save of the step before is not stored within 7.5 seconds.
A program that was stopped for a second or more is started again from its save, since its own timers may have fired meanwhile.
A slow start must not use up the interval of a program that exits to save. So about one run in nine is signalled at once, only to time the start, and nothing of that run is kept.

If no server takes a job's saves for five minutes, the job goes on unsaved, and `tess why` says so.

Two stores of one site are enough only in a grid that has no other. A third copy goes to the nearest store that lacks one, from a holder beside it if there is one. So an output crosses its link at most once, delivery included, and a region with three stores keeps its outputs off it. On a thin link whose rate is stated, further copies and deliveries take turns, so that they do not crowd out commits.

A pilot sends its uploads one after another, so a reclaim on a full link finds at most one of them partly sent. When a machine has been given notice, the other machines of its region pause their uploads to let it finish.
A large upload uses up to 24 connections while the link has room, and one while it is full, so that other traffic keeps its share.

A quick restart in good order costs no questions.
Each store also scrubs its disk, reading it through at least once a week, and a damaged copy is replaced from another holder. A store drops a surplus copy only after the stores that keep the object have read theirs through, and the leader has logged the decision.
The commit's record says which copies stay: those in the job's region if it was committed there, and otherwise those at the centre. A store of any other region that has stood in sends its copies back there.
Apart from that, it [deletes only on a tombstone](../docs/design/queue.md).

Where all are busy, none counts as slow, and the last server is always used. A slow server is tried again after a rest, which doubles at each relapse.
A region that lends a file is compared only with the origins, and is passed by if the way from it is far slower than theirs.

Also cut from this page:

- A tree proves itself, so any origin can take one from another.
- A cache lends only what it already holds, and the borrower proves each block as it would an origin's.
- If the lender fails, the rest comes from an origin.
- The cache then fetches the ROOT file's description, has a helper process find where those columns lie, and fetches only those blocks.
- If it cannot find them, it stages the whole file.
- The cache keeps a little room free, so that few writes have to wait for that answer.
- Jobs on one machine share its whole copies, which stay after them.
- The blocks that a job streams stay too, if the leader knows of other jobs that wait to read the file.

## [design/queue.md](../docs/design/queue.md)

An export or a share has a turn in place of a key. The leader aborts a copy that arrives after its user's next success on that task or dataset, or under another leadership.

When the last live attempt ends without a commit, what follows depends on the cause:

| Cause | Result |
|---|---|
| The program failed. | It costs one of the job's three tries, and the next goes to another machine if one fits. |
| It ran out of memory, time or disk. | It costs a try, and the next gets twice as much. |
| The machine was reclaimed or lost, or the grid had a fault. | It costs no try, unless the job has met five unexplained faults or held-up reads since its last save. The job keeps away from a host on which it has been lost five times. It fails after 50 lost pilots, or 500 attempts, in a row with no save. |
| No origin can supply an input. | The job fails. |
| The job was held or cancelled. | It costs no try. A cancelled attempt's pilot is given another object for its logs, and reports that later. The leader copies to the stores the logs in a cancelled job's saves and parts, before it lets those go. |

A job also fails once it has waited or been held for `max_wait`, or its only machine has failed to run it for that long. The queue's timers count only the time for which it has had a leader, so neither an outage nor one clock that jumps can fail a job.

The grid holds a task by itself in two cases. One is that its first jobs all fail in the same way, since the rest would only waste machines. The other is that its owner is over their quota.

A relay starts none of a task's jobs until it has read the task's sent files through the region's caches,
and its software too, unless the packs that hold either come to over 64 MiB. A task with more than that to unpack is stocked only where it has run.

An attempt's object gets its tombstone when the attempt ends without reporting one. A committed output gets one only when its owner removes it, or has asked for it to expire or to be dropped after delivery.
Sent files get theirs when the last task that uses them is removed.

As the stores fill, the leader shares out the room that is left. A user may store up to 19 times the free room, so one user alone stops at 95%, and the largest users are stopped first.
Their jobs stay queued until there is room, while those of users who store little go on.

Also cut from this page:

- A large task is logged in parts of 1 MB, so that other commands can pass between them, and it exists only from its last part.
- Reading the original task gives each job as it stands in the newest retry that has it.
- If links give one file several names, a dataset counts only one of them, since its events would otherwise count twice.
- No listing can see every link, so `tess get` also compares the hashes of the files that a task has read.
- If two are equal and the origins cannot show that they are separate copies, it refuses the results.
- Meanwhile other regions run that stock last, except for tasks of up to 20 jobs, which do not wait.
- Four days after a task has ended (`archive_after`), the leader moves its jobs' attempts and inputs to the stores, in sealed objects that have as many copies as an output and are deleted with the task.
- The replicated state keeps the task's request, its counts and two bytes for each job.
- If none answers, they exit 75, and `--reuse` runs the steps again.

## [design/replication.md](../docs/design/replication.md)

When a majority has had no leader for 1.5 seconds and the other members are silent, it asks the stores how far the log is committed. One store, or one site's stores, may be silent too.
If some member of the majority has that entry, they elect a leader that has it. With sound disks one always has, since stores are sent only committed entries. Otherwise they wait.

Old disks may still have forgotten a vote, or an entry that had yet to reach the stores and that nobody was told of. So the members move to a far higher term, and `tess admin quorum` shows terms of 16 digits from then on.
A silent member that returns with such an entry copies the others' state in place of its own. `internal/control/replica/core/testimony.go` has the argument.

| Case | What the rule costs |
|---|---|
| Fewer than two stores are up. | Users can change nothing. Running jobs go on, but none starts or commits. Elections, backups and an admin's commands still work. |
| The leader changes as well. | Until then users can see their tasks as last confirmed, and fetch outputs. A new leader does not know what was confirmed, so reads wait for a second store. |
| The grid has one or two matchmakers. | Only the stores can tell them that their disks are old, so each new leader waits for all the stores but one site's. If the centre has stores at two sites, or two at one, it need not wait for the regions', and one of the two copies must be central. |

**Catching up.**

A member or store that is further behind than the leader's log is sent the whole state. That has no deadline. If the link breaks, the transfer goes on from where it was, for a store even after its restart.
It begins again only with a new leader, with a member's restart, or after five minutes without progress.

The leader normally keeps 64 to 128 MiB of log. For one that is catching up, it keeps up to 1 GiB plus the size of the state. So any link that is faster than the log grows will do.

Also cut from this page:

- Each token names the point in the log at which it was issued.
- Once such a leader has enough evidence that it is the one at fault, it stops for good and copies the present members' state.
- That holds for reads too, and for what pilots and servers are told.
- what the clients saw is linearizable against a separate model of a job, which has at most one commit; - no term has two leaders, no leader lacks an entry that the stores have, and all members end with the same bytes; - after a full stop, any majority with sound disks elects a leader; - the log stays bounded, and every member votes again once the faults end.

## [operators/archives.md](../docs/operators/archives.md)

While you drain an origin, `tess grid --check` fails until the others have shown that they have its files, which means reading each, unless their archive gives the checksum that the dataset has. It also fails while a folder of the draining origin's files is missing.
The first read of a file with no checksum waits for a draining origin that is reading its copy, but not for one that is down or whose archive gives errors. If its archive hangs, stop it too. If a file was first read during the drain, or that origin has since shown other bytes for it, the check fails until it shows the same bytes, has no copy, or that version of the dataset is removed.

With over two origins, each needs only a share of that 0.2%. One that loses its disk fetches its trees back; a grid's only origin reads every file again. Origins hash the datasets of unfinished tasks first, and then the newest. A file with no adler32 is read at every origin that has it, and at least twice. A dataset with an empty folder is refused without `--skip-empty-folders`.

## [operators/caches.md](../docs/operators/caches.md)

`--size` is that of each `--disk`, or of `--dir` if there is none. Saves and unmerged outputs may take up to three eighths of one disk. If that disk fails or hangs, another takes new saves, the region copies the old ones again, and `tess grid --check` names it. You can add or remove disks at a restart.
A cache does not write under a mount point that `/etc/fstab` lists while nothing is mounted there. It waits for the mount of its `--dir`. It goes on without such a `--disk`, which the check names, or exits if it has no other. Mount that and restart the cache.
When a cache gets its first `--disk`, name its old `--dir` as one too, so that it keeps what it has.

Also cut from this page:

- If the network is slower than the caches, the leader learns that from how long jobs wait.

## [operators/monitoring.md](../docs/operators/monitoring.md)

The report covers the period from its first work to its last, and the page's Report tab draws the same. Each moment is shared among the lent cores, so the causes add up to the time taken.
An empty core is put down to whatever keeps the unfinished jobs from using it, and a drained one is not counted. `tess why TASK` does the like for a task that has ended, by sharing each moment among its unfinished jobs.

- A wait for data is put down to the origin if the link is far from full, fetches wait longer at the origin than for the link, or the origin is nearer to its own stated rate.
  That is unless another region gets that origin's data much faster. An origin is also named as the limit if it sent all that it could while copies between regions filled the links. So state links' rates in the [layout](../docs/operators/layout.md), or a slow origin will look like a slow link.
- Slow reads are put down to a site's link if another site reads the same caches much faster, and otherwise to the caches.
- The bound is for the cores that were lent and the jobs' lengths on the machines that they had. It leaves out caches, origins and uploads.

The grid keeps the newest 200,000 tasks, and 600 days of periods: by the minute for ten hours of work, by ten minutes for four days, and by the hour for 25. A failover loses about a quarter of a lease, which shows as `unrecorded`.

It also says how far the unchanged model is from the real night. Distrust the gains if that is far: in [three trials](what-to-buy.md) they were out by 5 to 13 points, which is far more than that error. The grid does not keep which files were warm, which columns were read or each pilot's shape, so the export infers or averages those.
Rates that the layout lacks can be put in `night/topology.json`.

## [operators/recovery.md](../docs/operators/recovery.md)

The records of old tasks' jobs lie on the stores with their outputs, and are in no backup. A backup that `key retire --backups` has shut out cannot be used. `--backup-only` too needs every store to answer or to be named, since it reads the log for later bans.
After a restore without the log, a name of a dataset or software can at first gain only one version a second. Logins' names, datasets' readers and times from `tess keep` are as in the furthest log that could be read.

## [operators/servers.md](../docs/operators/servers.md)

Also cut from this page:

- If a save cannot get its second copy, the drain waits and the check names the job.
- If it was killed and you start it on another machine, or on a shared file system in a new container, it tells you which lock file to remove once you are sure that the first has ended.

## [operators/storage.md](../docs/operators/storage.md)

A plain check reads only stores of up to 1 GiB, and names the others. `tess store init` is also needed for files that you have moved off a disk of their own. A region with one store sends two copies of each output to the centre.

Nothing is delivered to a folder without the file `.tess-destination` at its top. The stores make it at the first delivery, if they agree on the folder. They also remember each mount below the top that a delivery has crossed, such as a group's own disk, and deliveries wait while that, or one that `/etc/fstab` lists, is unmounted. If you take such a disk away for good, take its line out of `/etc/fstab`, and `touch` the same file there.
After a move, the stores look for a missing output at each former `url`, with the credentials that it had. Open deliveries go through all their jobs again at the new `url`.

## [operators/upgrading.md](../docs/operators/upgrading.md)

Servers of 0.8 share the keys that make tokens. The grid stops honouring those by itself, ten minutes after its last server is upgraded or removed, once the jobs from before that have ended.

## [operators/users.md](../docs/operators/users.md)

It uses PKCE if the provider offers that. Claims that the ID token lacks come from the provider's UserInfo. If that fails, the login fails too,
unless only groups are lacking and the layout makes no use of them: `allow_groups` has `"*"`, and there is neither a `groups_claim` nor a `groups` list.

CILogon needs `scopes: [org.cilogon.userinfo]` and a `client_secret`. That secret goes to the provider in the form or by Basic authentication, whichever it takes. It stays with the matchmakers: `tess admin layout` prints `(hidden)` in its place, and applying that keeps it. The leader then asks the provider on behalf of `tess login`, and begins at most 5 logins a second after a burst of 100.

A name belongs to the first account that logs in with it. If it already has tasks or an issued token, the person must prove that it is theirs:
it must be their subject or verified email address, or their `client.yaml` must hold a token of that name, even an expired one.
Otherwise, and when you change providers, give it to them with `tess admin link NAME SUBJECT`. That ends the logins of any other account that had the name.
If an account has chosen a name for itself, `token issue` refuses that name until you have linked the two, since the token's holder would share the account's tasks.

Both keys work until `retire`. It refuses while a server, a running job, or a living pilot, factory or gateway needs the old one, and names them. It also waits for a region that is cut off. `--force` runs such jobs again, and shuts the rest out.

| Holder | After `rotate` |
|---|---|
| A server | Takes the new key by itself, but needs a new token to join with an empty folder. |
| A pilot, factory or gateway | Renews its token, with the same id, and replaces the file that `--join @FILE` or `join` names. It stays on the old key, and logs why, if it cannot write that file's folder, was given no file, or has a `pilot.token_file` elsewhere. |
| A person, a robot, a site of which nothing runs, or anything of release 0.8 | Needs a new token or login. `token list` shows each token's `KEY`. |

`key retire --backups` revokes every renewed token, since the thief could have renewed one. The thief still has the grid's authority, which every `client.yaml` and join token trusts.

Also cut from this page:

- The matchmakers keep the last 10,000 of admins and as many of sites, without secrets.
- The last admin's token cannot revoke itself.

## [physicists/campaigns.md](../docs/physicists/campaigns.md)

Also cut from this page:

- The name of one of your tasks goes wherever its number does, except in `task:ID`.
- A word such as `125` is always a number, so call that task `m125`.
- In a name, `*` stands for any text, slashes too, and `?` for one character.

## [physicists/chains.md](../docs/physicists/chains.md)

A bad file counts once for each slice and each value of `--each`.
With `--entries-per-step`, each range that is left out counts, but a file that is left out whole counts once, and a share is of the number of files.
If tess sizes the ranges of `--entries`, a step may be as long as its file, so each file that lacks any counts once.
`--time` and `--disk` are the whole job's, so a job that runs out of either fails with all its steps.

## [physicists/columns.md](../docs/physicists/columns.md)

It fails the job if a read is left just as a process exits with 28 or 124, as `curl --max-time` and `timeout` do, even inside a pipeline, unless that read is then repeated or resumed.

## [physicists/datasets.md](../docs/physicists/datasets.md)

If you reach your quota after leaving a group, what you uploaded to its datasets counts only against that group's.

Each task must be done, and tess warns if it left anything out. `skims@2` has the outputs of both tasks as one sample, so a merge adds them up. Samples stay apart if the first version or one task had several,
or if the datasets that the tasks read differ in metadata, and `tess dataset add` then names them. An extension's own `--meta` is for all its files, old and new.
So one from a dataset of another name is refused if it would change a value. If the new value is right for all, as the `sumw` of two eras together is, add `--replace-meta`.

Two tasks that have read the same file are refused without `--allow-overlap`, since its events would count twice. Files are compared
by path and by content, back through the tasks that made them. A removed task counts with all that it read, and is refused if that is no longer known.

A new version keeps the shares and withdrawals of the last, and `tess dataset show` names its readers.
`share --without top` also stops that group's `cat` and `run-local` in mid-read, but not the tasks that it has already submitted.

That flag also fetches a result which is refused because a mirror has since shown other bytes for one of its inputs.

Also cut from this page:

- Such lines are checked when each file is first read.
- Without an adler32, that read may wait for an origin that is down, so that the copies can be compared.

## [physicists/debugging.md](../docs/physicists/debugging.md)

A path that you send again replaces the files that came from it. Your merges that wait for the task get them too.

| The task was sent | You send | Result |
|---|---|---|
| `ana/lib` | `ana/lib/cuts.txt` | It replaces `lib/cuts.txt`. |
| `lib` | `lib/new.py` | It is added to `lib`. |
| `cuts.txt` | `fixes/cuts.txt` | It replaces `cuts.txt`. |
| `lib` | `fixes/cuts.txt` | It is refused as unclear. Say `--send-as lib/cuts.txt=fixes/cuts.txt`. |

For this, a task records the full local path of each sent file. The folders in those paths are encrypted with a key that the grid gives only to you. So when somebody else sends files to your task, they go by name alone.

## [physicists/htcondor.md](../docs/physicists/htcondor.md)

tess also refuses a few lines that HTCondor accepts, but reads otherwise than they look:

| You wrote | HTCondor would | Write instead |
|---|---|---|
| `$(shift:-5)`, `$(date +%s)` | Leave it as text | The default as a macro; `$(DOLLAR)` for a `$` |
| `$Fn($(file))` | Give the whole path | `$Fn(file)` |
| `arguments` that are empty, or unquoted, only for a later job | Use the first job's | Double quotes for every job |
| An empty line between the rows of a `from` file | Queue a job for it | No such line |
| `$(Cluster)` after the executable has changed | Give another number | Two submit files |

## [physicists/inputs.md](../docs/physicists/inputs.md)

However two ROOT files are paired, they must have equally many entries, and all the run and event numbers that both have must agree. A friend with no event numbers is refused
if ROOT wrote it with several threads, which change the order. An RNTuple does not record that, so one of several clusters that ROOT or `hadd` wrote needs event numbers or `--friend-list`.
Only event numbers show that your own program has kept the order. A friend that is missing or ambiguous stops the task.

Also cut from this page:

- Give `--entries-per-step` if you must be able to make the sample again: a file's ranges then take its seeds in order, from the first.

## [physicists/laptop.md](../docs/physicists/laptop.md)

Also cut from this page:

- An open file, and the files that a pattern has found, keep to their dataset's version, and `tess://signal@1/...` names one.

## [physicists/progress.md](../docs/physicists/progress.md)

Also cut from this page:

- A file whose share comes to no entry is not run.

## [physicists/python.md](../docs/physicists/python.md)

| A pool | And so |
|---|---|
| Holds up to `slots` of the slots that its jobs have had, at most 1,000 | Your next map starts at once on a full grid. Held slots count against your share as running jobs do, and your other tasks cannot use them. Work that lasts over 10 s spreads to other free slots. |
| Gives a slot back after `idle` without work, and an hour after your turn won it | A session that dies holds nothing for long. The next map wins slots again. Two pools of one user hold one set, on the terms of the last map. |
| Forks each job from a process that has imported numpy, uproot and the like | Nothing that one map sets or writes reaches the next. ROOT is not shared. Name other slow packages in the pool's `imports=`, if their import starts no thread and draws no random number. |
| Keeps decoded events in half of each slot's `disk`, which is 2 GiB by default | A map with the same columns [reads nothing again](../docs/reference/performance.md). |

Also cut from this page:

- It fails if one range has a NaN where another has a number, so return `None` for no events.
- ROOT's labelled bins are joined by label, and the members of a `TList` by name.
- If the values of `each` would give two results one name, all are quoted in the names.
- Your session joins the results of up to 64 jobs itself.
- For more, for a `reduce=`, in another session, or to pass the result on, a second task joins them when it is needed.

## [physicists/reuse.md](../docs/physicists/reuse.md)

A new file can move every later file to another job.
If your program does not need the number, give `--no-job-number`, and its steps are reused wherever they fall. `TESS_JOB` then holds the text `withheld:--reuse`, and a program that stays up is told -1.
`tess.map` does this unless you give `no_job_number=False`. With `--reuse`, `TESS_TASK` always holds that text.

Also cut from this page:

- A step that has read a site's own libraries is reused only on a machine where those have the same sizes and dates, and is otherwise run again.
- With `--software`, it can be reused anywhere.

## [physicists/saving.md](../docs/physicists/saving.md)

No clock counts the time that it was paused or away, so a reclaim uses up no time limit or budget of its own. Its date falls behind by that much, which a server
may object to. It keeps its first machine's name and count of cores, but can see the load and the free memory change.
What it has sent to a server since its last save is sent again. Each reading of the clock takes 0.4 µs longer, and each `clock()`, `fstat` or `rdtsc` 10 to 30 µs.

| No save is taken | `tess why` names the cause, and tess |
|---|---|
| While it has a network connection, a terminal, an inotify watch, a timerfd or a file of `/proc` open, or has System V objects | tries again later |
| While a process runs that has used a seccomp filter, namespaces, a limit on its processor time or another unusual system call | tries again later |
| Once it has used a clock that cannot be stopped: a 32-bit program's, io_uring's, `adjtimex`, `perf` or `/proc/PID/schedstat` | runs it unsaved, from its start if it has been paused |
| With GPUs, `--image`, `--stay-up` or `TESS_TRACE=0`, on arm64, on a machine without namespaces, or on the job's last try | runs it unsaved |

Also cut from this page:

- `--entries` cannot be combined with `--slices` or `--checkpoint`.
- A later range still sees their names, but the job fails if it reads one, or copies the whole file.
- An untraced job on a machine that keeps inputs on tmpfs or ZFS needs `--stream` for such a file, and fails saying so.
- A folder's name covers all that is in it, and `'*'` covers everything.
- Only the program knows which printed lines its state accounts for, so if it is started again from such a save, each run keeps its own log: `stdout` is then a folder, with `001`, `002` and so on.
- `tess logs` prints a line between them.
- No task or dataset takes such a log as an input, and such a job is not reused.

## [physicists/sending.md](../docs/physicists/sending.md)

Another Python or ROOT that the function starts lists its script's folder or its working folder, so send that folder whole. A pattern in Python's `glob` needs only the files that it matches.

If a call of a map changes a global or another object that outlives it, the job calls the function again for the same events. It fails if the answer then counts them twice or not at all.

Also cut from this page:

- A plain value that your script sets, as in `pkg.CUT = 25` or `np.setbufsize(16)`, is sent too, unless it may be a path, a password or a number of threads.
- A job fails if it returns one of ROOT's objects that would arrive in part, such as a `TF1` with your own code or a `TTree` of a file, and says what to return instead.
- A function that draws from one is refused, whether it finds it in a global, an object or a module, or `setup=` made it.
- So is one that keeps a generator for later calls.
- Hidden files that packages keep, such as those in `~/.cache`, and compiled code do not count.
- Times and random numbers are not compared.

## [physicists/software.md](../docs/physicists/software.md)

If a link gives the folder a second path, and its files name that one, jobs see it at both. If a site later points that link to another version, jobs fail there until you add the software again. If they name a disk that does not answer, `add` gives up after 30 s, unless you give the folder's path as `--at`.

## [physicists/submitting.md](../docs/physicists/submitting.md)

Paths to send start at the file's folder, and flags on the command line replace or add to the keys at its top. What a listed job sets for itself wins over both. Name inputs as
`tess dataset show --files` does, or as `NAME@VERSION:PATH`, which is needed if a name could mean two files or is in a stranger's upload. List your samples under `dataset`, but not side files such as
calibrations, since `tess merge` makes one result for each dataset there.

## [physicists/tools.md](../docs/physicists/tools.md)

The calls of one job share its globals, but none sees what another has done to an argument, unless that is a random generator or cannot be pickled.
A call has its values and the sent files as they were at `submit`, so the executor keeps a copy of those files in your temporary folder.

What an earlier run left of its outputs goes with it too, unless another branch shares them, so that it can clear them as it would at home.
A branch that would overwrite a file in a shared folder runs again with that file, in case it adds to it. Such branches then run one at a time, so give each its own file.

## [reference/benchmarks.md](../docs/reference/benchmarks.md)

`replay`, `check` and `simulate --table` print the same table. It gives the finish beside the bound, when half, 90% and all of the machines had finished each phase, what slots did before and after the 90%,
why each of the last ten jobs was last, and the typical and slowest requests. An empty slot counts as waiting for whatever keeps a queued job from it, and each such job explains only the slots that it would fill.

The column `burst/fair` is the median, over users' runs of tasks that came within ten minutes of each other, of the time to the last one's end over that under ideal fair share.

Also cut from this page:

- On a quiet machine, this checks the model against twelve replays, each of which needs over three cores on average, and 6 GB, for a quarter of an hour.
- Six at once saturate 32 cores:

## [reference/jobs.md](../docs/reference/jobs.md)

With `TESS_LEDGER=1`, that variable names a file of the paths that the job has looked up. Each record is a letter (`M`issing, `F`ound, `W`ritten or `L`isted), a path and a zero byte. If the list is not complete, it ends with `!` and the reason.

A program that prints through a pipe, or whose wrapper may do more after it, finds the end of `$TESS_STEP` after each step and must then exit. It is then started for each step, so have a wrapper `exec` it. The wrapper ends as it would without `--stay-up`: `trap 'kill 0' EXIT` fails it, and a pipeline waits for whatever it has left running.

`--starter CMD` is how the Python package has its jobs forked from one process, which [`starter.go`](../internal/site/job/stayup/starter.go) describes. It serves one user's tasks with the same software, variables, memory and disk, in a sandbox that is emptied for each program. Jobs with an image or a GPU do without it.

## [reference/limits.md](../docs/reference/limits.md)

No user gets a `{seed}` twice. A grid's first 324 million are also distinct between users. After that each user has 576 million more, and is then refused.
Of those a user may take 20 million at once, which come back at 50 a second. A task takes as many for each job as its largest job needs.
A restore without the stores' whole log gives up the rest of the shared seeds. Any restore that loses history skips what each user could have taken since the backup by the clock, so a backup over 128 days old leaves none.
`chunk.seed` is not counted out, so among 100,000 ranges about one pair shares it. `chunk.rng` never repeats.

It can make a timeout late by up to its own length: in a 32-bit program that gets a signal which it ignores, or for a send that is partly done.

The [check of a result](../docs/physicists/sending.md) repeats one short range, and each range in which your code took a new path. In Python 3.11 it notices new paths only in the first
second or two of each process. It leaves out ranges past 64 MiB, and is not made if a `with_` passes 1 GiB, 256 later maps are unread, or 16 functions of an executor await theirs.

An object that its class keeps in `__new__` can be a key of a result only if the class has `__getnewargs__`, or `__eq__` and `__hash__`. A value of `each` may have no comma.

A task with `--reuse` may have 1 million inputs. Nothing is reused from before release 0.9, from a site whose token has since been revoked, or from a job with steps that a cut-off region started.
What a pilot for one user made serves only that user. With `--drop-copies`, steps' outputs are not kept for reuse.

## [reference/promises.md](../docs/reference/promises.md)

Also cut from this page:

- A user may, for example, go round a dataset that is larger than all the caches, one task at a time.

## [sites/arc.md](../docs/sites/arc.md)

Also cut from this page:

- Other jobs of the same identity are left alone.
- A pilot's log is fetched when it ends, and its job is then cleaned.

## [sites/ec2.md](../docs/sites/ec2.md)

Also cut from this page:

- A pilot is sent away if the budget no longer has room for it when it joins, as can happen after its factory has been down.

## [sites/factories.md](../docs/sites/factories.md)

A factory learns where the matchmakers are in each cycle, keeps that in its `dir`, and tells its pilots. It needs a new token only if it was down while all of them moved.
A pilot that has joined and then falls silent may only be cut off or suspended, so it is stopped only after nine hours. If such pilots fill the site for `join_within`, `tess grid` reports that, with the batch system's reason.

## [sites/isolation.md](../docs/sites/isolation.md)

A pilot also refuses a mount that holds the folder or token of another of its account's pilots on that machine, even one that has ended. They keep a record of those in `/var/tmp`.
It cannot know of pilots on other machines, so it refuses a `--dir` or a token on a shared file system. If no pilot of the account has a mount that holds them, say so with `--never-mounted`.
Pilots in different containers share no record: keep their folders and tokens out of each other's mounts, or give them different accounts.

If you replace a mounted folder, or a link on the way to it, running jobs start again, since they might have found nothing there. To avoid that, mount the folder above.
A few folders are shown as they were when the job started: `/etc`, the one in which a job's software is placed, and a root pilot's mount that `nobody` may not enter.
A job runs again if it may have missed an entry that was added there. For an untraced job that can be any new entry, so keep software out of folders that change all the time.

It does the same if the inputs and software that a job has used, or its sent files, logs or finished outputs, change on the disk, or if a job meets a limit that the pilot has inherited, such as `ulimit -f`.
To spare reading those files again, the pilot maps them. That adds to its resident size, by up to a quarter of the memory that it lends, and less as jobs fill theirs. The kernel can take those pages back at any time.
So that the checks see what a program sees, `O_DIRECT` has no effect on the files that a job is given, and they can be copied but not cloned.

Also cut from this page:

- It uses a control group for memory if it has been delegated one, and otherwise measures often.
- With either, jobs still reach their streamed inputs and confined jobs' listeners on loopback, and Unix sockets as before.
- They get "Permission denied" for UDP and anything else but TCP, so names are looked up over TCP, which works with glibc.
- Most 32-bit programs get no sockets.
- ROOT needs no such option, though without it a stack trace is printed only after a crash.
- Its jobs could have another process of the account connect for them, so it refuses `--bar` and `--network`, and needs `--lend-metadata`.

## [sites/kubernetes.md](../docs/sites/kubernetes.md)

Also cut from this page:

- A pod's cores and disk have no limit, unless the namespace refuses such a pod.
- Then the limit equals the request.

## [sites/pilots.md](../docs/sites/pilots.md)

A job whose pilot fell silent is listed for eight more hours, with an end that says "or later", until that pilot says how long it ran.

Also cut from this page:

- On Google's cloud it then leaves within a minute, even where the machine has longer.
