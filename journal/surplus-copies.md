# Repair, its reserve, and surplus copies

## The problem

An independent model tester filled three stores to 70%, and took one away for ten leases. Repair filled the other two to 100%. The first came back intact, third copies were never dropped, and nothing committed again.

## Three changes

| Change | What it gains alone |
|---|---|
| Repair leaves the last 10% | Jobs commit during the outage and after it. The two stores would stay at 90%. |
| Surplus copies are dropped | The room comes back, but only once the store does. |
| The check warns when the others could not absorb a loss | The operator hears at 60%, and not at 90%. |

With all three, the same run has the stores at 72, 69 and 69% before the outage and again 5 s after it, and 20 of 20 small jobs commit.

The reserve has a price: outputs keep one copy for longer. So it yields when waiting cannot help, that is when an object has one copy and no store is away or draining. Without that exception a store with a new disk could not be filled past 90%.
The receiver enforces it together with the bytes that are arriving, since 32 copies from each store would otherwise all pass one look at the free space.

The warning does not fail the check. Every restart and upgrade waits for the check, and they are safe at 70%.

## Dropping a copy safely

| Option | Why, or why not |
|---|---|
| A tombstone for the one copy, kept in the log as others are | A store that returns with an old disk would replay it, perhaps when its copy is the last. The log would also grow with each outage. Rejected on paper. |
| Drop when two holders that rank higher have verified theirs | Safe against two stores dropping at once. But the others go on counting the copy: if a keeper is lost between the verifying and the deleting, they see two copies and repair nothing. It also ties safety to all stores ranking alike. Rejected on paper. |
| Stop answering for the copy, then have the keepers verify, then log, then delete | Kept. |

It is the flag protocol of mutual exclusion. Of the stores that drop one object at once, the last to raise its flag has been vouched for only by stores whose flags were down. They would have to raise theirs later, so they keep their copies.
After the flag, the copy is in nobody's count, so any later fault is repaired as if it had gone. If that repair sends the object to this very store, the drop is called off. Safety needs no agreement on the policy, which leaves the policy free to change.

The leader's part is to check the keepers against the logged directory and settings, which a store may have in an old version, and to leave a record. Its command keeps only a count.

Things that the design on paper missed:

- The index has no log of its own. After a crash it would list copies whose bytes had been freed, and unlike a tombstone nothing would delete them again. It is flushed first.
- A receipt stands while its store's `holdings` are unchanged, so a drop changes them.
- A repair that is under way as a store returns can land its copy behind the receiver's survey. Whoever counts a surplus now tells its holder.
- I expected a rotten keeper to be mended and the third copy then dropped. In fact the rotten copy goes and the third stays, which is as good.

Finding surplus copies takes a second pass over the objects, and only after a count has seen one. A list of them would have overflowed on a real store, and each overflow costs a survey. Each drop has two other stores read the object.

## A third copy (104)

A check cannot promise that two copies are whole: damage can come the instant after any reading, and reading 100 TB for each check takes days. Damage to one copy and the loss of the other disk, before the scrub has passed, is two faults, and two copies survive one.
Only more redundancy helps. Parity would cost less disk, but objects are written once by one upload and read by range from one store, so it would change every path. `copies: 3` reuses repair.

The third copy is made before the upload is answered. In the background it would be quicker, but a busy grid would then always have outputs that lack one, and the check would either never pass or mean less.
With the setting, the script of 104 (a flipped bit, a check that passes, and another holder wiped) gets its output whole. It is off by default because it takes half as much disk again.

`internal/data/placement` now has every rule on where copies go. Repair and uploads had disagreed on whether stores with no stated site are apart.

## Tests that a busy machine failed

These tests were loosened three times. Their lease is 0.4 s so that a store's grace is short, and that also gave them a patience of 1 s, after which a starved store was rightly passed over or repaired around.
They now set the patience apart from the lease, so a store is away only when it has stopped. The set-up again demands that an upload lands just where the policy says, and the test of a bad copy again ends with exactly two good ones, where it had come to accept three.

One loosening was right, and stays. While the third store does not answer for its copy, the good keeper may replace the bad one, and the third may then ask to drop. So the test fails a request only while there are fewer than three good copies.
Five rules were then taken out one at a time (the proof, the keeper's reading, the flag, its cancelling, and the leader's decision), and each made a test fail.

## The exact rules in release 0.7

| Object | Gets its tombstone when |
|---|---|
| An attempt's | The attempt ends without reporting one |
| A job's or a task's | Its owner runs `rm`. That is refused until it has ended, and while an unfinished task reads its outputs or waits for it. |
| A delivered output, or an expired task's | The task was submitted with `--drop-copies` or an expiry. |
| A bundle or image | Its last task is removed, or no task has used it within a day. It counts against the quota until then, but gives way to a new upload of the same size. A client whose request is refused, or is a repeat, frees it at once. |
| An uploaded dataset | Its owner runs `dataset rm`. That is refused while an unfinished task reads it. An upload whose name is refused goes at once, and one whose request is never completed after a day. |

`tess dataset rm` removes one version, whose number is never used again. Tasks over files of the archive go on. `rm` refuses to take files from a
dataset that is made of outputs, unless forced. A dataset that has lost files is listed until it is removed too,
and `dataset show` says so. A task, retry, merge, `cat` or `run-local` that would read a removed output is refused, whatever the caches hold.
Every hour the leader drops the catalogue's entries of removed outputs and uploads that no task or dataset names.

A removed task leaves its keys and its tombstones in the log's state for good, and a removed dataset or software its version's number.

A restore normally changes nothing here. After one that lacks the stores' copy of the log, ids, attempt numbers and dataset versions skip ahead by more than the lost time can have used: for tasks, to a million
plus 1,000 for each second of the grid's age and of a year more. This is the one rule that needs a right clock. Attempts that were live run again,
and their objects and unused uploads are kept, since the lost history may have committed them. It may also have removed a task that is unfinished
in the backup, so the restore lifts the tombstones under such tasks' names.
