# Reusing steps

## The problem

An independent model tester repeated a map, and it ran in full. With a fifth file in the dataset, all five were planned. The aim was that adding 2% to a dataset costs 2%.
Three things stood in the way. New files shift all later ones into other jobs, so jobs cannot be matched. A merge throws its steps' outputs away. And the scheduler stages a job's
inputs before any pilot sees it, so a pilot that found a hit would already have cost the links 100%.

## Decisions

Only the chosen design was built. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who finds a hit | The leader, when it plans the task. The plan is logged, and the scheduler is not told of those inputs. | The pilot, by asking for a key: the bytes have crossed by then, and a pilot could file anything under any key. |
| Where keys are kept | Nowhere. One row per task files it under a hash of what its steps share. Both sides' keys are worked out from the log. | A row per step: it would be written with every commit, and removing a task would be millions of deletions in one command. Stored keys would also freeze what goes into them. |
| Where steps' outputs are kept | As hidden members of the job's own object, so copies, repair, quota, `rm` and expiry need nothing new. Without a merge they are the outputs themselves, and only an index is added. | On the caches, as parts are: they would be gone within days. An object per step: each needs a receipt, a tombstone and an owner. |
| The second task's outputs | A copy. | A reference: then `rm`, expiry or a quota of one user would hang on another's task. |
| `rm` while a task is planned on it | Allowed. The binding leaves the offer out, and the step runs. | Refusing, as for `--input-task`: a colleague whom one never heard of could block it. |
| Ranges that tess sizes | All the ranges of a file are matched together. Any tiling of it is a right answer. | Demanding `--entries-per-step`: no map gives that by default. |

A piece takes only the runs that lie wholly inside it, and runs the rest. So pieces decide apart, one may lose the stores while another has them, and each entry still counts once.
The first idea, that a run belongs to the piece with its first step, is right only while every piece can read the earlier job.
The scheduler cuts such a job only in or before an input that will run, and learns no run times from a job that only copies.

## The key

It is a hash of the job's binding, because a pilot knows nothing else. Fields are left out by name, so a new one is in the key until someone says otherwise, and a test fails until someone does.
That test fired as soon as metadata, seeds and second inputs were added. What needed more than a line:

- **Jobs that are alike.** Ten listed jobs over one file may differ only by `TESS_JOB`. They must not all get one result, so each may take only the job of its own number. So may a job with no inputs.
  A retry holds only some of those jobs, and cannot see that, so it looks only where its task did.
- **Sent files.** The hash that ignores dates is the sender's word. It counts between one sender's tasks. Between two users the stored bytes must be equal, dates included.
- **`{tess.step}`** names the task that made an input, so that is in its key.
- **Logs.** A result may be what a step prints. Offsets into a job's log were relative to each piece, and had to be moved at the merge. Past a cut nobody knows who printed what, so those steps run again.
- **Sites.** Each attempt now records its site's token, and whether that serves one user. A plan inherits both from what it reuses, so a revocation reaches copies of copies.
- **Witnesses** of a map lie in its steps' outputs, so they are reused with them, and the new session repeats them as it does any others.

`TESS_TASK` and `TESS_JOB` at first stayed visible, and were in the key only if the command named them. A sent script that read them got its first run's values. Three ways to close that were weighed:

| Way | Why not alone |
|---|---|
| Always put the job's number in the key | One new file shifts all later jobs, so adding 2% would cost about half. |
| Unset them | A shell then seeds every job with nothing, in silence, on the first run too. |
| Search the sent files for the names | It misses software, images, compressed files and names that are put together. |

The last two are joined. A job gets a number if anything that tess can read names it, and is then matched only with jobs of that number. Otherwise it gets a text on which arithmetic fails in shells and in Python,
and which is the same in every job, so a reused step equals a fresh one. C's `atoi` still reads it as 0. tess's own loops for programs that stay up do not spell the names out, or no map could follow a shifted file.

## Figures

`python3 examples/benchmark/reuse.py FOLDER 100 SECONDS` runs 98 files and then 100, with the new ones 4th and 54th. The command has 10 files to a job and a merge; the map is one job.
It compares every result with a plain run's. It ran on 4 slots of a 32-core machine with a load of 30 to 135, so go by CPU seconds, which are the programs' own.

| | First run, plain | With `--reuse` | Grown, plain | With `--reuse` | Share |
|---|---|---|---|---|---|
| Command, 1 s a file, three runs | 98.7, 98.7, 99.1 | 98.7, 98.7, 98.9 | 100.7, 100.6, 100.9 | 2.1, 2.1, 2.1 | 2.1% |
| Command, 5 s a file, one run | 490.8 | 490.7 | 500.7 | 10.1 | 2.0% |
| Map, 1 s a file, three runs | 102.0, 101.8, 104.6 | 101.8, 102.8, 104.5 | 104.5, 105.3, 105.6 | 4.6, 9.3, 6.4 | 4.4 to 8.8% |
| Map, 5 s a file, one run | 495.7 | 495.5 | 504.5 | 12.7 | 2.5% |

By slots' time the command took 2.1 to 2.4%, and the map 5.8, 25, 8.7 and 2.7%. **A small map misses the aim.** In one that was looked at, the two new files were cut into four pieces for four idle slots,
each of which started Python for 0.75 s, and the merge took 0.4 s. The command read 2.0% of the bytes. The map read 10 to 14%, of which the new files are 1.5 MB of about 10.
With its cache wiped, a region fetched one file of 22 from the origin.

On a first run the cost is room. A merge that joins its parts stores twice as much. The map, whose merge adds them up, stored 7.3 to 8.0 MB in place of 0.8.

`go test ./internal/control/reuse -bench Plan` plans a grown task in 0.08 s for 10,000 files by hundreds, 0.33 s if each is a job, and 15 s for 1M. Most of that is reading the catalogue.
A first figure of 49 s came from the benchmark's own 8 MB of block cache.

## Not done

- A skim's reused outputs are fetched and stored again, so it saves CPU and input, but no output bytes. The planner does not count those fetches.
- Every job whose files have shifted runs its merge again.
- A job that failed has committed nothing, so its finished steps are not reused.
- Retiring a stolen key does not distrust what was made with it. Revoking the tokens does.

## Makers that no history names

A handout goes on from the saves of all that its relay's ledger names. If that ledger is lost, the leader hears only of the last, and the earlier tokens could be revoked with no effect on reuse.
An independent model tester found this by reading; it was not reproduced on a grid. A job that can save and has had a handout is now not reused, which costs one more run of it.
Having each save name its makers would be exact, but needs a new format for a rare gain.

## The exact rules in release 0.7

Ask for it **on the first run too**, so that each step's outputs are kept. Of your last 200 tasks that did not ask, only jobs that are the same altogether, number included, and have no software or image, are reused.

A job is told its number only if it has no inputs, or if the command, `--env` or a sent file names `TESS_JOB` or `TESS_STEP`. It is told its task's only if a sent file names `TESS_TASK`, and then it reuses nothing.
Otherwise those variables are `withheld:--reuse`. Software, images and compressed files are not searched.

`--reuse` is refused with `{seed}`, `--cvmfs`, or `TESS_TASK` in the command, and past 1M inputs. In a map, `chunk.seed` raises. A function that takes `chunk` is told which task made its input, so it reuses nothing over a new task's outputs.

### Whose steps

A task reuses another only if its owner, and every group that will see it, may see that one. Give `--private` to build on a colleague who is in only some of your groups.
A colleague's sent files must also have the same dates as yours.

Nothing is reused that was made, at any remove, with a site's token that has since been revoked. What `--only-user` pilots made serves only that user. Jobs from before release 0.7 are not reused.
Nor is a job with steps, saves or a merge that a cut-off region started, since not all its makers may be known.

### Room and removal

A merged job stores its steps' outputs beside its own, unseen. They count against your quota, and go when the job is removed or expires. They are not kept with `--drop-copies`, or if they would take the job past `max_output`.

Each task has its own copy, which its jobs fetch and store again. So you can remove the first once the second is done. tess looks for steps at submission, or for `--input-task` when the task starts.
A step is run after all if it has been removed since, if the stores are away for a lease, or if its log was cut. A retry looks only where its task did.
