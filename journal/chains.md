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
