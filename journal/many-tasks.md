# One user's 400,000 tasks

## The problem

An independent model tester queued one-job tasks as one user, and timed another user's trivial job beside idle slots. It waited 25 s behind 100,000 tasks and
169 s behind 200,000. At 400,000 nothing committed at all. Every earlier test had put its jobs into few tasks.

The tester's profile showed one scan, of a user's earlier small tasks for each new one. A binary search there would have mended that script. We looked for
the kind instead: whatever goes through open tasks for a request, an event or a logged command.

## What we found

| Scan | Found by | Now |
|---|---|---|
| Queuing a small task, and closing any, went through the user's spans | The profile | Two linked lists for each feed, and each task knows its spans. The order is the same. |
| Each new task asked whether any job in the window fits a pilot | Reading | A count of feeds. |
| `rm` of a task, dataset or software went through every open task, inside the log's apply | Reading | Indexes of readers. |
| A start under a full queue summed all tasks that await others | Reading | Sums, kept as tasks change. |
| Each minute a logged sweep judged every task that awaits others | Reading | The leader judges them beside the log, and a gated sweep names those that changed, 256 at a time. |
| The end of a task woke its whole chain | Reading | It wakes 256. The others' polls end within a minute. |
| Every second the leader reread every waiting merge | Reading | All of them once after an election, and then 256 a second. |
| A task's status went up its whole chain, and submitting a link asked for that status | Loading a grid with a chain; reading had missed it | It goes through 256 waiting tasks, and beyond them trusts what the last sweep noted. |

Two scans are left, both for admins: `key retire` and `usage --host` go through the running attempts by way of the open tasks.

One user could also have taken all 1M open tasks. The leader now refuses a user's 500,001st before the log, so no logged command changed.

## Options for long chains

- **Refuse chains over some length.** Simple, but 0.6.0 accepted them, and a sequence of thousands of dependent runs is sound work.
- **Log each task's hold when it begins.** One failure would write a record for every follower, in one command.
- **Bound the walk.** Chosen. It cannot start a task early: a task that itself waits is never done, so only "queued" and "held" can be confused, for up to two minutes.

## Figures

`BenchmarkOneUsersSmallTasks` opens and closes one-job tasks. It measures the first row alone.

| Tasks | 0.6.0, for each | Now |
|---|---|---|
| 10,000 | 19 µs | 1.3 µs |
| 100,000 | 268 µs | 2.1 µs |
| 400,000 | not waited for | 2.3 µs |

On a grid of three matchmakers, one user submitted for up to 200 s, and another's trivial job was timed from submission to commit. Each row is one run, on 32 cores that were overloaded by other work.
That job alone takes about 0.3 s, by an earlier measurement.

| The first user's tasks | How many | Worst of 100 | Worst while tasks were cancelled, or removed | The first after the leader was killed |
|---|---|---|---|---|
| Alike | 400,000 | 0.4 s | 0.4 s | 7.0 s |
| Each with its own tag | 400,000 | 0.5 s | 0.5 s | 10.2 s |
| Each with its own memory | 400,000 | 0.4 s | 0.5 s | 8.9 s |
| All after one task | 400,000 | 0.5 s | 0.5 s | 14.2 s |
| Merges of one task | 76,584 | 0.4 s | 0.5 s | 2.5 s |

Bounding the walk up a chain, by itself, took one caller from 7,597 links in 200 s, at a median of 24 ms and rising, to 45,291 at 4 ms.

A new leader still opens every task before it binds a job, which is the last column. The leader held about 3 GB with 400,000 tasks.
Merges of one task are slow to submit because they take turns at that task's lock, not because of a scan.

We did not make the leader refuse submissions when its dispatcher lags, which the tester also proposed. With the scans gone it kept up with 2,600 submissions a second.
