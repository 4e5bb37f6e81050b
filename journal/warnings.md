# What the checker's warnings were

## The problem

Forty nights of `faults` and `storm` (`--divisible 0.7 --scale 0.12 --regions 6`) on an overloaded machine had no violation, but seven had warnings: two interruptions that cost more than a save,
one try used by a sound job, and four with 64 to 256 KiB of bound jobs' blocks fetched again. The night on 1,000 machines fetched 2.3 MB again. Of the forty, only the reports had been kept.

Four of those seeds were run at once on 6 cores, with a build that logged every transfer and every load of a save. A second such build logged every eviction, and each that the leader allowed beside a live attempt.
The load was heavier than the first time, and gave 13 overruns, 10.7 MB fetched again, and one violation of P4. One of the four nights also ran out of time.

## Interruptions

**Twelve of the 13 overruns were jobs of steps.** Only programs with `--checkpoint` were [held to their saves](saves.md). A step's save went out in the background while the job ran on, however slow the caches were,
and one piece lost 7.3 s with steps of about 1.2 s. The manual said that such a job loses one step.

| Option | |
|---|---|
| Wait for each save before the next step | Not built: every step would pay a round trip to two caches. |
| Wait only if the save before last is not stored | Not built: a reclaim could cost two steps. |
| Allow an interval of unsaved steps | Not built: it meets the design's five minutes, but not the manual's one step. |
| **Start the next step at once, and stop it when the save is an eighth of a lease late** | A prompt save costs nothing. The loss is at most one step and that eighth. |

The thirteenth was a program with `--checkpoint` that loaded the newest save on offer and lost 1.7 intervals, while sleepers woke 0.6 s late. A starved machine is a stated limit.

The checker had an error of its own. Looking back for a moment when a region's saves were safe, it went past the attempt's start, so an earlier storm could make it demand a save that was never made.
That fits `storm` 77110, where two of a region's three caches and a store were rolled back in the second that the pilot was killed. Both copies were gone, which P6 allows. A story with those faults
showed the error. The checker now goes on to the attempt before, in that one's region, which also catches a case that it used to excuse.

Reading the loader for `faults` 77102 found that a damaged copy did not count as proof of a save, so the other cache got 9 s and not 5 minutes. That is mended, but was not the cause: the replay damages no file as small as its saves.
The report does not say whether that job had steps.

## Blocks fetched again

| Cause | MB of the 10.7 | Verdict |
|---|---|---|
| Passed through memory, with the cache full or the leader silent | 4.3 | A stated limit of P4. |
| The cache gave up a transfer as silent, and the origin logged it as sent | 1.6 | A broken transfer, which P4 allows. The checker excuses those only near an injected fault. |
| Stored, then gone from the same cache | 4.5 | Includes the bug below. One of three files traced was more likely a pilot's shared copy, which the checker takes for proof that the cache had the file. |
| Not at the owner, and perhaps at another cache that was silent for a second | 0.3 | A change of owner or an evicted copy, which P4 allows. |

**A resumed attempt's first steps were not pinned.** The scheduler takes the steps that an earlier attempt *finished* for saved, and drops their inputs. If the save was late or lost, the next attempt read those files unpinned.
All 43 evictions that the leader allowed beside a live attempt were of such files. The dispatcher now pins them until the pilot reports that it is past them. They are still not staged.

**On 1,000 machines the cause was another.** The origins' logs show each file coming two blocks at a time, 14 to 20 s apart, so that was the readers' queue for the link. A stand-in had asked who owns a file before it queued a run,
and fetched for 19 s after the owner was back. The owner had found nothing to borrow, and queued the same blocks. P4 allows one fetch for a change of owner, but this one is needless: a run now asks again when its turn comes.
That was shown by a test, and not on those machines.

**Wrong guesses:** that the refetches were evictions by checkpoints without the leader's leave (3 of 800 evictions), or pins lost in an election.

## Together

| `faults` 77102 and 77103, `storm` 77108 and 77110, at once on 6 cores | Before | After |
|---|---|---|
| Interruptions; those over one save | 2,537; 13 | 2,086; 0 |
| Bound jobs' bytes fetched again, MB | 10.7 | 0.3 |
| Violations of P4 | 1 | 0 |
| Sleepers' lateness at p99, s | 0.51 to 0.64 | 0.38 to 0.43 |

One run each. Builds and tests shared the cores during the first, so the load differs, and the changes were not run one at a time. Each has a test that fails without it. Of the last 0.3 MB, four blocks had passed through memory,
and one had been evicted while no job was bound.

Two more nights on the mended code, `storm` 77105 and `faults` 77117, had sleepers 0.48 and 0.54 s late and no violation. One of their 1,040 interruptions, of a program with `--checkpoint`, cost 1.6 intervals.
The second fetched 0.7 MB again while its caches were passing blocks through memory; those were not traced one by one.

**What it costs.** On `night` 4101 (`--scale 0.12 --divisible 0.7`, cores to spare), two runs each, the time between steps stayed at 13 ms, and slot time stalled was 450 and 514 s before, 409 and 467 after.
The night took 1.30 and 1.30 times its bound before, and **1.40 and 1.34** after. In both later runs the last to finish was a job that cannot be cut, of 43 or 45 s, first bound over 100 s after its submission;
the jobs of steps ended at about 183 s, against 186 before. Two runs cannot show that this is chance. `short-steps` at `--length 0.4`, which saturated the cores, took 1.79 and 1.44 before, and 1.52 and 1.32 after.

## The try

It did not come back in those ten nights, with 5,600 interruptions, and reading every path to a failure found none. The report had only a count; it now names the attempt and its reason.
One candidate: seven replays shared 32,768 process ids with other work, and a Go program that cannot start a thread exits 2. A pilot cannot tell that from the program's own failure.

## Tests that failed once

| Test | Cause | How it was known |
|---|---|---|
| Fair share across an election | The test. A relay can bring a departed pilot's old request to the new leader, which binds the first job to it. That costs a lease at most, but the test's second pilot then got the second job. | 800 runs passed, as did three planted orders of the leader's start. Holding one push back failed it 5 times of 5. It now uses one pilot, and still fails when usage is forgotten. |
| A load waits for a known save | The test. Its set-up took a second's silence from a starved cache for a failure, which a job's saver retries. | Its log. It now puts the copies in place itself. |
| A pilot drains before its end | The clock. The pilot must start within 6 s, and report in its last second. | 90 runs passed beside four replays on 6 cores. At nice 19 beside 12 more busy loops, 3 of 3 failed: two pilots had not started by their end, and one left on time without its report. It is unchanged. |
| The origin supplies what a lender lacks | The test. Once an origin has given a file's hash, later runs rightly borrow. | Seen once during this work. Its unhashed file is now one block. |

The test of an old disk now copies it again if a slow restart retired its id. Three planted faults (trust the disk, take a majority's reports, stop waiting after two election timeouts) each failed it 3 times of 3, as they did its
earlier form. With a retired id none of them led to an election, so the earlier form was the weaker whenever that happened.
