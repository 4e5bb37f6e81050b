# One judge for failed attempts

**Problem.** Six facts about an attempt were logged as English and found again by matching it: that it starved, got no software, could not reach its progress, reached no store,
was spared its last try, or had a save too large to keep. Rewording a message changed scheduling. The policy lay in ten files of five packages, and the simulator ran none of it.

**Decision.** Reports and attempts have an `api.Cause`. Package `retry` has a row for each: what it costs the job, how it counts against the pilot, how the job treats the place, and how often it is let pass.
Its input is a list of attempts, so it needs no queue, and any number of them may be live. The sentences of 0.6 are read in `retry/release06.go`, and only for an ending that has no cause.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| One `Decide(history, report)`, or questions to a `Past`? | Questions. They come at four times: a report, the log's applying it, an offer, a binding. | One verdict would have to be stored, or worked out whole four times. `Ledger` joins them for the simulator. |
| What does the queue charge by? | The outcome, as before. The leader turns a cause into another before it is logged. | Charging by cause would make each edit of the table change what old logs mean. |
| Where is the cause in the log? | In `Op.cause`, which only a new leader sets. | The first plan was the report's own field. A 0.6 leader passes a new pilot's unknown fields on, so an ungated cause would have reached the log. |
| Is "passed on" only a cause? | No: `Usage.failed_end` stays the fact. | An attempt can be passed on and then lost, or cut off from the stores. One enum cannot say both. The same goes for a save that is too large. |

While a member is of 0.6 no cause is logged, so pilots and the leader still write that release's sentences. They can be reworded once 0.6 is no longer a peer.

## It judges as before

The commit that adds the package has a test that runs the old code and the new on 200,000 random histories of up to 80 attempts, whole and in pieces. Each is judged twice: with the old sentences, and
with causes and no words. It compares the report that is logged, the places avoided, what a binding is told, who is blamed and the counts. There was no difference. Each rare branch was met thousands
of times: 13,524 spared tries, 8,384 unexplained faults that cost a try, 2,750 machines believed after eight moves. The test went with the old code; `retry/testdata` has the rules as stories.

The package is 250 lines longer than the code that it replaced, where the plan had hoped for 300 fewer. No rule could go, and the table, the ledger and the reader of old sentences are new.

## A failed job beside idle slots

A job waited up to 240 leases for a machine that it had not failed on. With one region full, jobs that had crashed in the others waited 5 to 8 minutes beside idle slots, and `why` said that pilots had room.

- **A short wait, and then any machine** was rejected unbuilt. A bad machine is idle because it is bad, so it would take all three tries of a sound job.
- **A short wait unless the last try is at stake** still fails a sound job on two bad machines, and leaves the last try waiting.
- **Chosen: it goes back at no risk.** After a quarter of a lease, and then half a lease, it may take an idle slot where it has failed. If the program fails there again, that costs no try. A passing failure
  is thus over in seconds. A job that always fails runs twice more on slots that were idle, and then waits as before, with `why` saying so.

It does not go back where a repeat could cost more than time: after a fault of the machine, an unreachable save or a run that may have hung, or on a last try that may leave steps out.
That it went back is in the leader's memory alone, so a new leader takes every attempt that it inherits at a site of an earlier failure for one that did.

## Text that is still matched

`node.lacksKey` looks for one sentence in a leader's answer, which is all that a 0.6 leader gives. The queue knows a person's hold, a cancelled job and the hold on old scripts by the start of a reason
that it wrote itself; those are part of what logged commands mean. The Slurm back end reads Slurm's own words.

## The exact rules in release 0.7

There is one live attempt, or up to four in a race. A racer's binding names a live attempt, and is refused unless that has exactly its steps. Each has its own number, which is in the name of all that it stores. A handout is logged only after it has started.
The command that accepts the first to finish stops the others and tombstones their objects. One that ends in any other way while another is live costs the job nothing.

| The last live attempt ends because | Then |
|---|---|
| The program failed | It costs one of 3 tries. The next goes to another machine if any region has one that fits; the job waits 4 hours (240 leases) for it at most, ten leases if none of its region's caches is heard, and two after it has left or lost touch. While the others are busy it goes back twice to where it failed, after a quarter and then half a lease, and failing there again costs no try. `tess why` says when it waits for another machine. |
| It ran out of memory, time or disk | It costs a try, and the next gets twice as much of that. |
| Of a reclaim, a lost pilot or a fault of the grid's | No try, unless it has met five unexplained faults or held-up reads since its last save. The job fails after 50 pilots, or 500 attempts, in a row with no save. |
| No origin can supply an input | The job fails. |
| Of `hold` or `cancel` | No try. |

A job also fails after waiting or being held for `max_wait`. Timers count only the time for which the queue has had a leader, so
neither an outage nor one clock that jumps fails a job. Most clocks jumping can. A job keeps 64 attempts on record, and all that stored something. Those that cannot hold its newest save go first.

| A task is held when | What runs |
|---|---|
| Its owner says so | Stops |
| Five jobs more than `--skip-failed` allows have failed for good with one outcome and exit code, none has committed or failed otherwise, and more wait. Never for a task of ten jobs or fewer, with `--no-hold`, or after a `release`. | Goes on |
| A job is about to start and its owner stores `output_quota` or more, counting outputs, logs, uploads, and a job's list of files past its first 4 KiB | Goes on, so the quota can be passed by that much |

A person's hold takes the place of the grid's. A job that is held while it waits for others stays `queued` until they are done, and is `held` from then.
One job may be released from a held task, to try it. It is held again if it fails or is interrupted.

A **retry** is a new task with the failed jobs under their old numbers and three new tries. Reading the original gives each job
as it is in the newest retry that has it. New needs and files carry over to later retries. A retry that has any also takes the
unended jobs of a task that is held or waits for another, and held jobs. The command that logs it cancels them where they were, and the leader
starts no task while a retry of it is being logged, so each job can commit in one place only.
