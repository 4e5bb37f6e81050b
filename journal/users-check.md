# Checking what users and operators do while nodes fail

## The problem

The users' check of 0.4.0 passed while an operator who followed the guide lost a third of the outputs. It broke nodes, but nobody in it
acted on what the grid said about itself, and no job in it had pieces. This one was written from the documents, by someone who had written none of the product.

## What was built

| Option | For | Against | |
|---|---|---|---|
| More faults in the replay | It has the P4 and P6 accounting | Its users only submit and fetch | No |
| A scripted test for each step of the guide | Quick and exact | They existed, and waited for more than the guide says | Only for regressions |
| Users who check every answer, with the operator as the source of faults | The guide's steps race real work | A minute or two each; a seed fixes the choices, not the timing | Kept |

`.ci/faults` runs them all. Three things make it able to fail:

- **The operator does not pause.** It empties the next disk the moment that `tess grid --check` exits 0.
- **Each run of a step writes a random mark** to two outputs and both logs, and the merge adds a first and last line. Counting steps would not show a log from one run beside an output from another, or a merge applied twice.
- **A run fails if it has seen no job cut,** and the pieces' runs if none was trimmed or ran in two regions. Jobs are cut only beside idle slots, so a busier grid tests less. A minute gives 30 to 100 cut jobs and 15 to 70 trims.

## What it found

**After a restore, `tess grid --check` could fail for good.** A store deletes by punching out an object's bytes, and its index has no log. After a kill
it finds the record, with no bytes, and counts on the tombstone to explain that. A restore drops the tombstones that followed the backup, and lifts others. The store then reported
"no good copy" for objects of no job, or for pieces' parts, and its advice to remove those jobs could not be followed. No output was harmed, but every step of the guide waits for that check.
It took a restore, parts too large for the caches and a later kill of a store, on the second seed.

| Option | |
|---|---|
| Mark the record as deleted in its pack | A large object's whole pack is gone, so there is nowhere to put the mark. |
| Flush the index before freeing bytes | A flush for each batch of tombstones, a leak if killed between the two, and no help once the index is rebuilt. |
| Take all-zero bytes for deleted | Real damage looks the same. |
| The leader looks each lost object up in the log, and tells the store to forget those that nothing refers to | Kept. It costs nothing while nothing is lost, and also clears real damage to the outputs of tasks that a restore forgot. |

**It failed for good a second way.** A restore keeps each unused upload by counting a use of it, and the leader's comparison took every upload with a use as one that the stores must have.
A reservation whose reply was lost has no object, so the check named uploads that nobody could remove. It showed only once two stores had restarted, since only then is the whole list read.
The comparison now takes uploads from the tasks, software and datasets that name them. Changing what a restore logs would have left grids restored by 0.4.0 failing. Such a reservation
still counts against its user's quota.

**And a third,** which the first fix missed, on three seeds of three. A store that was not killed still has the tombstone, and so answers that it has the object. The killed ones
counted that as one copy, and waited for a second. They now give the leader those objects too. If the log does refer to one, its task was removed after the backup, and the check names it.

**A wrong answer, once in 21 runs of the restores.** The first task of a chain ran again after the restore, and the second committed a result made from its earlier output. A job
resumed any save of an earlier attempt, even one of the history that the restore had dropped. A binding now names the oldest attempt on record. Only the random marks could show it:
with steps that always give the same bytes, both results are alike.

Four other failures were the check's own, and were corrected in it: `get --partial` may exit 0 and list a removed output as missing; a retried job lists its
earlier task's attempts, whose numbers repeat; and an archive with one folder left in it is not "unmounted", so a missing file rightly fails its job.
And a program meant to overrun its disk met a full one, wrote nothing and slept on, as it may.

## Planted faults

| In the product | Caught by | As |
|---|---|---|
| The merge swaps two steps' outputs | Pieces and chains | Three users' outputs out of order |
| The check ignores the stores' counts of copies | Servers are replaced | A user's committed output gone; in another run, a drained store that could not be removed |
| A restore keeps the index of sent content | Restores | Two users' new tasks failing |
| The fix above is switched off | Its regression test | The check never passing |

Each was caught on the first seed, with 20 s of faults.

## Final runs

Each on 32 cores with a load of 450 to 650, with 90 s of faults in each test. Neither was repeated.

| `.ci/faults` | Commit | Result |
|---|---|---|
| 11 | `0e83c99` | All eight tests pass |
| 12 | `e507c70` | All eight tests pass |

Between them, a second reading of the check's own corrections found that three had made it weaker. It ignored a retried job's earlier attempts, read entry ranges only from the stores,
and no longer had to see a piece stopped. All three are checked again, the last only in the long form.

On the planner of `1914826`, `late_tasks.py` 9001 to 9040 has none of the 186 nights that the witness runs within P4's 1.3 over it, and the worst is 1.21. Of the other 14, eight are over,
the worst at 2.06 beside the witness's 2.64.

## Old usage, and the tuned planner

**A wrong answer.** `e2e.TestPromisesHoldForOldUsage` gives a grid of 0.4 three years of usage, 549,000 rows, and upgrades it. The sums stayed exact through elections, lost disks and restores.
But a matchmaker of 0.4 that joined after the move got the state by a snapshot, led, and reported 9% of the attempts with no error. Only a cut raised the state's format, and holding a command back
does not protect a member that never applies it. Now every command that 0.4 would misread raises it. Raising it for usage alone would have left chains, software and visits open to the same.

**Replaced tests.** A planted fault failed each of the tests of fair share across an election, the wait for a known save, the unhashed loan, the stated wait, turns at an origin and the choice of a source.
The balance test's new bound let a link need 1.47 nights; it now allows 0.45 for the fast link, as before, and 0.8 for the slow one, of which the tuned plan uses 0.74.
The replay's checker, before and after its change, let a replaced attempt's later work excuse the loss of an older, safe save. It no longer does.

| On `9385348` | Result |
|---|---|
| `.ci/faults` 84311 and 84312 | 9 of 9 tests, both times |
| `faults`, `storm` and `small-caches`, 84401 to 84403 with `--divisible 0.7` and 84404 to 84406 without | No violation. Of 549 interruptions, 25 cost over a save where faults explain it, and none otherwise. No try used. Worst refetch 1.17. |
| `late_tasks.py` 84501 to 84540 | **Misses the aim of 1.3** on 5 of the 190 nights that the witness runs within it, at worst 1.38. The planner before the tuning misses 4, at worst 1.40. |
