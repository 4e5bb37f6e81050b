# The logs of resumed and cancelled jobs

## A program that goes on from a save that it made as it ran

Its log was the saved log with the new run's lines added, and repeated 2 to 5 of 6,000. [No mark can be right for every program](bugs/211-logs-as-results.md), so tess now claims only what it knows: what each run printed.

| Where the runs' logs go | `cat results/*/stdout` |
|---|---|
| One file, with a line between runs | Repeats lines, and `awk` passes over that line |
| `stdout` has the last run, and other files the earlier ones | Lacks most of the job, in silence, which is worse than before |
| No `stdout`, only `stdout.1` and so on | Leaves out the job in silence, and those names could be outputs' |
| **A folder `stdout`, with `001`, `002` and so on** | Fails: "Is a directory" |

No output could be named so before, so nothing clashes. A stream on which nothing was printed before the last start stays one file, since there is nothing to keep apart.

Inside the pilot it is still one stream, with a line at each seam, and is cut only when it is stored. Saves, parts, the limit on a log and `--follow` all count bytes in that stream, and none had to change.
My first plan kept a list of offsets in each save, which every one of those would have had to adjust. `tess logs` prints the line.

The costs are that such a job is not reused, since reuse finds a step's lines by offset, and that a client of 0.8 prints no log for it, though its `get` has the files.
The script that demanded each number once in a joined log is deleted, since tess no longer offers such a log. `TestTheLogsOfAProgramThatGoesOnFromALiveSaveAreNeverSpliced` takes its place.

## A cancelled job

The command that cancels an attempt also tombstones its object, which is the fence against a late output.

| Option | Why not |
|---|---|
| Fetch the live logs before logging the cancellation | A cancellation would wait for pilots, and move up to 20 MB for each job through the leader. |
| Leave the attempt's object alive for its logs | It may already hold outputs, which nobody would charge or delete if the pilot died. |
| A second capability in every binding | One more signature for every job, for the few that are cancelled. |
| **A second object, whose capability goes with the order to stop** | Chosen. |

The leader decides from the log, so a new leader asks too. The pilot stops listing the attempt while it stores the logs, or the leader would answer each request at once. Its report adds them to the attempt, once, and charges them.
The object lies under the job's prefix, so `rm` deletes it even if that report never comes. `tess logs` waits up to 10 s after a cancellation for them.

Each order to stop now costs the leader a read of the job's state. Logs are still not kept if the pilot is gone or of release 0.8, or if the attempt had ended in the same moment and its report was on the way.

### Finished pieces and saved steps (3332)

An independent model tester cancelled a job that had been cut into pieces, and one that waited after a reclaim. A finished piece's log lies in its part, and a saved step's in its save.
Those are recomputable, mostly live in a region's caches, and were let go when the job ended. No pilot holds the job, so nobody was there to store them. The client also printed only one piece.

| Option | Verdict |
|---|---|
| Keep the parts, and let the client read them | A cache may evict them, so the log would be there only sometimes. |
| Have every piece and every save store its log too | A durable write for each, in all jobs, for the few that are cancelled. Saves stay in their region so that they cost the links nothing. |
| Bind a last attempt that only gathers the logs | I first called this the right design, and so built nothing. It binds work for a job that has ended, needs new pilots and a free slot, and must respect the task's sites. |
| **The leader copies the logs to the stores** | Chosen. |

What I had missed is that [partial results](partial-results.md) already read single files of a save or a part, from anywhere. So the leader needs no pilot, and fetches only the logs.
The first table refused to move logs through the leader because a cancellation would wait. This does it afterwards, eight jobs at a time, and running attempts' logs still go straight from their pilots.

The cancellation files each job that has begun, and the essay in `internal/control/queue/salvage.go` has the invariant. A list in the leader's memory would have been shorter, but a cancellation
and an election often come together. Filing costs one small record for each job that has had an attempt, and nothing for the rest of a task.

A stopped attempt's pilot has fuller logs than any save, so the leader waits a lease for it. If a job has both, the client takes the larger for each piece, since an attempt that was stopped while it fetched its save has printed nothing.
The logs are still lost if both caches that had a save lose it first, or cannot be reached for a day. A running job would have lost that work too.

**Tests.** `TestACancelledJobKeepsItsLogs`, `TestACancelledJobKeepsTheLogsOfItsPieces` and `TestACancelledJobKeepsTheLogsOfItsSavedSteps` were expected to fail.
`TestACancelledAttemptsLogsAreChargedOnceAndGoWithItsJob` and `TestACancelledJobsProgressStaysUntilItsLogsAreSalvaged` check the log's side.
