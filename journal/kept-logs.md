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

### What a cancellation still loses (3332)

An independent model tester cancelled a job that had been cut into pieces. On a running grid, with four steps that each print a line:

| The job, when cancelled | `tess logs` printed | It now prints |
|---|---|---|
| Two pieces finished, two running | The line of one running piece, and no word of the rest | Both running pieces' lines in step order, and that finished pieces' logs are not kept |
| Queued after a reclaim, with two steps saved | "stored nothing: the attempt was reclaimed" | The same |

The first guess was one bug, and there were two. Every running piece's log had been stored, and the client chose only the one that ended last. That is fixed, except in the logs of a whole task and on the web page, which show one attempt at a time.
The other is that a finished piece's log lies in its part, and a saved step's in its save. Those are recomputable, mostly live in a region's caches, and are let go when the job ends. No pilot holds the job, so nobody is there to store them.
The attempt at a small rule ended on reading that code, and none of these was built:

| Option | Why not |
|---|---|
| Keep the parts of a cancelled job, and let the client read them | Users cannot read parts, which hold uncommitted outputs and are charged to nobody. A cache may evict them, so the log would be there only sometimes. |
| Have every piece and every save store its log too | A durable write for each, in all jobs, for the few that are cancelled. Saves stay in their region so that they cost the links nothing. |
| Bind a last attempt that only gathers the logs | The right design, since it costs only cancelled jobs. But it binds work for a job that has ended, needs a new logged command and new pilots, and must keep parts alive until a slot is free. |

What is lost is the log of steps that succeeded, which running them again gives back. `TestACancelledJobKeepsTheLogsOfItsPieces` and `TestACancelledJobKeepsTheLogsOfItsSavedSteps` are expected to fail at that point.

**Tests.** `TestACancelledJobKeepsItsLogs`, which was expected to fail, and `TestACancelledAttemptsLogsAreChargedOnceAndGoWithItsJob`.
