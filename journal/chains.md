# Chains that wait on the grid

A night is a skim, histograms, a merge and a fit, and each link needed a client to be awake. The hard part is that a task over
another's outputs does not know its jobs when it is acknowledged.

## Where a waiting task lives

| Option | Verdict |
|---|---|
| A stored request that the leader submits later | Not built. It has no id to print, or needs an alias for one, and `status`, `hold`, `cancel`, `rm`, quotas and the life of its bundle would each need a second form. |
| Jobs mapped one to one onto the source's, each unblocked by its own part | Not built. It would overlap the stages, but cannot do `--size-per-job` or a glob that matches several files, and a chain would half run before it is known to be within `--skip-failed`. |
| A real task with one blocked job, which a logged start replaces with the real ones | Chosen. Every command works on it unchanged. The price is that it counts as one job until then, and that a retry of a task which never started can have more jobs than the original, so totals are summed over retries. |

## Held, without a command

Logging a hold when the earlier task fails, and a release after its retry, was the first plan. It leaves a moment after `tess retry A`
in which `tess wait B` sees B held and exits 1, which is just what a script does next. So the hold is worked out when the status is read.
That costs a read for each ancestor, shared within one listing.

On a local grid of 16 slots on a busy 32-core machine, one run: the status of the 300th task of a chain took 0.05 s from the command line, and
the 300 one-job links ran in 12 s. A task over 20,000 outputs started 2.5 s after the last of them, which is one request to a store for each job.

## What is left out

A manifest must list what earlier tasks left out, and those may be removed first. Walking the sources at `get` fails then; keeping
removed tasks' records grows without bound. Each task gets a copy of its ancestors' lineage when it starts, in a record of its own, since
the task's frozen part is decoded for every batch of bindings. Tasks of earlier releases have no copy, and are walked.

Wrong guesses, found while writing the tests:

- A dataset made of a task that was done without one job took its lineage from that task when used. A later retry made the task
  whole, and the dataset, which still lacked the job, passed for complete. It now records the jobs that it was made without.
- The rule that holds a task whose first five jobs fail alike would have defeated `--skip-failed 100`: bad files fail in seconds, and
  good jobs take an hour. The allowance is added to the five.
- A file that the archive has lost never reached a pilot: the leader failed the whole job when staging reported it. For a job that may
  skip, it now offers the job without that input, and the pilot reports the steps.

The allowance is checked where a job commits. A share for each job was the other choice, and 1% of four steps is none. A job that
leaves out every step fails instead of committing nothing, so that merges need no rule for empty parts and `retry` can run it.

## Removing what a dataset is made of

Keeping the outputs alive for the dataset would charge a user for what they had removed, and let anyone in their group pin their quota.
`rm` is refused instead, with `--force` for an owner who means it. Taking single jobs out of one's own dataset is allowed with a
warning, since that is how a bad output is withdrawn; tasks over the dataset are then refused.

## After a restore

A tombstone of the lost history covered `task/N/`, so a task that was unfinished in the backup could never store again. Renumbering
such tasks breaks every id that users hold, and an epoch in object names needs every pilot to be upgraded first. A tombstone that
lifts earlier ones needs neither, and an older store takes it for a prefix that matches nothing.

## The exact rules in release 0.7

| With `--input-task` | |
|---|---|
| `--glob G` | Only the outputs whose name, last element or folder fits `G`, with or without its `step-K/`. The task fails if none does. A wildcard never picks `stdout` or `stderr`. |
| `--files-per-job`, `--size-per-job` | Split them as they split a dataset. A job keeps the dataset and labels of its inputs, and never mixes them. If two input tasks have the same, the label `input_task` keeps them apart. |
| `--gather` | One job gets them all, in job and step order, up to 10,000. The file `$TESS_INPUTS_FILE` has a JSON list of each one's `task`, `job`, `name`, `dataset`, `labels` and any `meta`, of at most 4 MiB. `$TESS_INPUTS` is that list too, or past 120 KiB the file's path. |

The jobs of a task over outputs are known only when it starts. Until then it counts as one job, and `--dry-run` cannot show it.
If the queue then has no room for its jobs, it waits for room. Jobs that wait for other tasks do not count against it, nor against a retry.

| The task before it is | It is | Until |
|---|---|---|
| Queued or running | `queued` | That one is done |
| Failed | `held` | `tess retry` of that one |
| Cancelled | `held` | `tess retry --cancelled` of that one |
| Held | `held` | That one goes on |

`status`, `why` and `wait` name the first task in the chain that needs attention. A task that is more than 256 links away shows a hold, or its end, up to two minutes late, and does not name the cause. Nothing later needs a `release`. A task that stays held
for `max_wait` fails. A task cannot be removed while another waits for it.

### Going on past bad files

`--skip-failed N`, or a share such as `1%`, lets a task be done without that many of its steps.

| | |
|---|---|
| A step is left out | When no origin can supply its input, or it fails on the job's last try and has failed on another machine too, if there is one. Running out of time, disk or memory on an earlier try, which had less, does not count. To find that out the job moves, at no cost in tries; after eight moves, a machine on which a step has just succeeded is believed. With `--entries`, a machine that has done none of the task first tries two samples from the same file, and hands the job on if both fail. The job merges its other steps and commits. |
| A job fails | If it has one step, or every step fails, or its merge does, or it runs out of time or disk, or would leave out more steps than fit in its report, which is about 100,000. All its steps then count as left out. |
| The task is done | When every job has ended, one has committed, and no more steps are left out than allowed. Otherwise it has failed. |
| The allowance | Is for the task and its retries together. A share is rounded down. A bad file counts once for each slice and each value of `--each`, and once with `--entries`. |
| `tess retry` | Runs the failed jobs again. A job that has committed stays as it is, and so do tasks that have started on the outputs. |
| `tess merge TASK --skip-failed N` | Merges what a failed task has made, if it lacks no more than N steps. |

| Field | Holds |
|---|---|
| `left_out` | `task`, `job`, `step`, `inputs` and `reason` of each step or job that was skipped, and each trial that `--max-jobs` cut short. Steps count from 0. Past 10,000 entries or 2 MiB, `more_left_out` counts the rest. Past 256 KiB of one job's, the reasons are only in its stderr. |
| `code` | For each task and retry that made outputs: its command, and the hashes of what was sent and of its image. A private task's command is not given. Of a task that you may not see, you get only numbers and the hash of what was sent. |

## A job with no match

A tester saw `--glob h` pass over a job that had left no `h`, with `complete: true`, where a merge refuses. So do `--with`, `dataset add --from-task` and `get`. It is kept. A job that exits 0 without the file
is just what a skim gives that kept nothing, and `--glob 1.png` or `--glob h_up.root` picks a few jobs on purpose. Refusing would stop such a chain in the night, and a direct `cat */h` gives the same files.
Whoever knows that each job must make the file says so with `--output`, which fails the job that does not.
