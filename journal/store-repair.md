# How stores know what to repair, and which of them is frozen

## Repair

A committed output must get its second copy back after any disk is lost, wiped or rolled back. A rollback is the hard case: the
store answers, looks healthy, and does not know what it has lost.

Options, of which only the last was built:

- **The log records each object's two stores.** Exact, but it puts repair traffic on the queue's log, and stops repair during a
  control outage. It still needs a scan to see a rollback.
- **Each store records its partner for each object, and partners compare digests.** Cheap when nothing is wrong, but the records and
  digests are more state that can be rolled back or damaged.
- **No record at all.** A store can lose an object in only two ways: across a restart, or by dropping a copy that failed
  verification. So it publishes a generation that changes on both. When a peer's generation changes, or a peer stays away for two
  leases, each store asks the others about all its objects and sends what has no second copy.

The last has no state to get wrong, and wipes, rollbacks, flipped bits, drains and lost sites are one code path. It costs a full
survey at every restart. That has not been measured beyond a few thousand objects; it is the part to replace first if stores reach
hundreds of millions.

Tombstones needed no special case for a store that returns with deleted objects. Each store keeps the tombstones and refuses what they
cover, and its place in the feed is in the same index as its objects, so both roll back together.

On real processes, 3,000 jobs committed with the right outputs while one store was killed and wiped, the next frozen for 4 s, the
third had 124 objects damaged, and then one came back on a 40 MB disk. All were then fetched with a further store killed.

Two faults were found by rereading, not by a test. A frozen client kept the room reserved for its upload for ever. And one refused
upload left a store reported as full, and so binding paused, after its sender had gone. The first version of the scrub also kept its
slow pace after a find, though damage comes in clusters and the other copy is then the only one.

The independent check found what I had missed: with both copies damaged, each store dropped its own and then had nothing to count, so
`tess grid --check` said that all was well. A store now remembers what it dropped until some store has it or a tombstone covers it.

One more came from reading. A small object goes to the second store while the first still syncs it. If the second was wiped in that time, the first's
survey did not list the object yet, and it kept one copy until the hourly survey, unreported. What arrives during a survey is now looked at again.

## Slow or frozen

An upload may be 200 bytes or 100 GB, over a link shared with staging, so no deadline suits it. Watching the request's body does not
work either: socket buffers swallow a small upload at once, and after the last byte the store is still making the second copy.

So a working store sends `102 Processing` until it answers, and a client gives up only on silence. Silence is judged by server and not
by request, because on a full link a request may only be queued behind others, and sending it again elsewhere would make the link
worse. A store that failed is probed in the background, so only the first request pays for finding it frozen. The plain routes for
curl send no heartbeats, since some HTTP libraries take them for the answer.

Checkpoints share the format and the heartbeats. They first sent the whole checkpoint every time, which for a job of N steps is its
outputs N/2 times over, and most of all at a notice. Now the cache is shown the manifest and takes the files that it has from its last
save: in the test, 20 saves send under 1.1 times the final size. The cache still writes a whole, verified checkpoint, so none depends
on another. Hashing on the pilot and copying on the cache's disk remain proportional to all progress so far.

## Nothing may grow with uptime

Three things did. Each store listed all its objects to every peer hourly and at each dropped copy. New single copies waited in the same loop. Tombstones were never trimmed.

**The hourly survey** guarded against mistakes in the reasoning above, at about 100 bytes a question. Digests of key ranges would make it cheap, but stores hold different objects, so each
would have to know which of its objects a peer should have: the record that this design avoids. Instead the survey now runs only when a peer has restarted, stayed away or changed its role, and the rest goes through a backlog with a loop of its own:

- A store that drops a copy names it to its peers, and no longer changes its generation. It still gives the old kind of generation to stores of the first release.
- A peer that misses one probe no longer causes two surveys. A survey pauses for it, and goes on from its place.
- The count of single copies is the backlog's, so it falls as each is mended.

Removing the hourly survey exposed one thing that it had hidden: a small object could enter the list of single copies before its own sync had ended, and be discarded as deleted.

With 300,000 objects on three stores, in one run on a machine loaded five times over (`go test -run xxx -bench Repair -benchtime 1x ./internal/data/store -objects 300000`): no question in 61 quiet leases,
where the hourly survey asked 1.2M. A new single copy was mended in 0.02 s, and in 0.4 s during a survey. The surveys after all three started took 41 s and 1.25M questions.
Those two times to mend were not repair's, as the run at full size showed.

**With 14M objects** ([figures](figures-0.7.md#repair-among-14m-objects)) a quiet hour asked nothing, an hour with 12 new single copies asked 24 questions, and the slowest was mended in 1.2 s, during a survey. On the way:

- Filling the disks by `Put` would have taken 20 to 30 minutes on 4 cores, with no one cost over a fifth. Writing packs and letting each store index them takes 7, and times a rebuild too.
- The first runs mended in 0.01 s, with the counter of copies at 0. The benchmark froze the other stores during an upload, and they kept the object when they woke. It now makes their disks fail, and checks that there is one copy.
- Freezing them 20 times in a row counted as being away for two leases, which started a survey and 8,500 needless copies.
- By reading, not from the run, whose objects are tiny: the backlog's loop waited for a batch's copies, so one copy of 100 GB held up every new single copy. A test with one stalled copy showed it. Entries are now taken until their own copy ends.

A restart still costs a survey: 56M questions, 6 GB and three minutes at that size. Telling a restart from a rollback without one needs a counter that peers remember for each receipt; that is the next step if stores reach hundreds of millions.

**Tombstones.** Trimming what every store has acknowledged is the usual way, and is wrong here: a store that returns with an old disk would keep deleted objects, and repair would spread them.
Curing that means deleting on absence. But names are hierarchical, so a removed task's tombstone covers all those of its jobs and attempts, and those can go whoever has read them.
What is left is one for each task and upload.

## A restart asks nothing

A survey at each restart was the price of seeing a rollback. A store cannot know that its disk is old, so any cheaper way needs a witness.

| Option | Verdict |
|---|---|
| Digests of ranges of names | Stores hold different objects, and races and full stores make placement differ from any formula. One stray object in a range makes the whole range differ. |
| A filter of each store's objects | A false match would hide a lost copy. |
| A counter of writes, of which peers remember the highest that they have relied on | It would cover crashes too. But a store that receives a copy relies on the sender's before that is synced, so each new object must be counted once more, and each store needs a durable mark of how far it has counted, which dropped and surplus copies move back. Not built: too many ways to lose a copy unseen. |
| The leader as witness | Stores start and take uploads without one. |
| **A seal at a stop in good order, which a peer accepts only from the last generation that it saw** | Chosen. `store/seal.go` has the rule. |

With 300,000 objects, a restart of one store asked no question and moved 0.07 MB. The survey that it replaces, as the same run's first start made it, asks 1.2 million and moves 130 MB.
Each of three rules was then taken out (the match of generations, the backlog for unseen ones, and the backlog that outlasts a stop), and each made a test in `seal_test.go` fail.

Three things went wrong on the way:

- A store can run, take copies and return to its older seal, all between two greetings. So what is sent to or by a generation that has not been seen goes to the backlog.
- A regional store that had been away for long skipped its own survey, and the copies that the centre had made meanwhile stayed for ever, since the centre does not ask other regions about objects that have enough. Its own survey now stands only if it was away for under a lease and a half.
- A store with several disks does not begin at generation 0, so its seal was never believed.

A crash still costs a survey, and so does an absence of two leases, after which the others must copy anyway. If two stores restart between checks, the leader still compares the log with them. Upgrades, new options and quick reboots are free, once both runs are of 0.9.

## The full-store test that never saw the check pass

The test fills three stores of 10 MB with two copies of 25 outputs of 0.4 MB. Repeating it eight times at once on a busy machine showed two causes, both the product's:

- Placement ignored room. A store that was avoided for a moment after its restart left the others with up to 22 of the 25 outputs. At 23 a store is "nearly full", objects never move,
  and the check fails for good. The test began while stores were still starting, since the check passed on stale reports ([the check](grid-check.md)). I saw 22, and not 23 itself.
- In 7 runs of 8, single copies were still reported 6 s after they had been mended: the count stood until the next whole survey, a lease later at best.

A store now leaves an object to the others if it would pass 90% and two of them would not. With that and the backlog, 8 runs of 8 passed, with at most 20 outputs on a store. The test is unchanged.

## The exact rules in release 0.7

| Fault | Result |
|---|---|
| A store is dead or frozen | Callers move on after a twentieth of the lease (at least 1 s) with no sign of life, and then avoid it until it answers a probe. |
| It is slow | After 2 s, or 1 s between stores, the sender tries another store with a small sample. If that one would be twice as fast, or eight times if it is further away, it is sent the object too, and the first to finish counts. The loser then counts as a slow server. |
| Its disk fails, or hangs for a quarter of the lease (at least 5 s) | It takes no uploads and counts as away, and `tess grid --check` gives the cause. It serves what it can still read, and takes part again once its disk works. |
| It stays away for two leases | The others copy what it held, until they are 90% full. Until then `tess grid --check` only reports it. Stores in other regions may notice a lease and a half later. |
| It returns after that | The surplus copies are dropped. |
| It returns with an old or empty disk | The others see that it has restarted, ask it about every object, and send what it lacks. |
| It is cut off from the matchmakers alone | It goes on taking uploads. Before a commit the leader has the other stores ask it, and one that cannot find the second copy makes another. |
| A site is lost | Copies go to the next nearest site. If no other answers, two central stores of one site are enough, and make a third copy once there is another. Two regional stores of one site never are. |
| A bit flips | The scrub or a reader finds it, the store drops that object, and the other holder sends it again. The bad bytes are kept until it is replaced. A damaged index is rebuilt from the objects. |
| A read fails | The copy is set aside and replaced as a bad one is. Until then it is read again, and taken back if it is whole. If it is the last copy, readers wait. |
| A store loses a copy before its job commits | The commit waits until two stores have the output. If none has, the job runs again, and no try is used. |
| Power is cut | Nothing that earned a receipt is lost. |
| Something else fills its disk | It takes no uploads. If its index cannot be written it logs why, waits for room and starts again by itself. |
| Stores are nearly full | The largest users are held. |
| Stores are full | Binding pauses, and pilots hold their outputs until there is room. No try is used. |

**Distance.** One TCP connection carries under 20 MB/s across 150 ms with default kernel settings. So an upload, a copy or a fetch of 2 MiB or more
is spread over up to 24 connections, and a process keeps at most 64 such for all its transfers.

**Repair.** Stores ask each other about all their objects only when one starts, stays away, joins, leaves or drains. At other times they
ask only about what is known to lack a copy, at once and beside any such survey. Other regions' stores are asked only about objects whose copies are not found nearer. A copy goes to the nearest store that lacks it, and no further while that one may only be restarting. Copies never move back.
Each new copy is read back before it counts. A copy waits only while 32 others of those are under way. `tess_store_repair_questions_total` counts the questions.

The last 10% of a store is its reserve for new outputs. Repair uses it only for an object that has one copy while no store is away or draining. So three equal stores can absorb
the loss of one only while they are under 60% full. Past such a point `tess grid --check` prints a warning, and still passes.

**Surplus copies.** A store that finds more copies than are wanted drops its own if an upload would have gone elsewhere, so regional copies stay and central ones go. It first stops answering for the copy. The stores that keep the
object then read theirs through, and the leader logs the decision. The decision holds for that one deletion, so a store that restarts or returns with an old disk begins again.
`tess_store_surplus_copies_dropped_total` counts them.

**Uneven stores.** A store that is over 90% full moves copies to others of its region until it is at 85%, or they are. So one new store relieves several full ones.
It sends a copy where that keeps the object at two sites, and then drops its own as a surplus one.

**What the check knows.** `tess grid --check` asks every store at that moment. It passes only if each has counted the copies of all its
objects on the others' present runs, and none lacks a copy or a second site. If two stores have restarted since it last passed, or after a restore, the leader also compares
every committed output with what the stores hold. The check then waits for each store to read its disk: all its copies if its scrub would
take 20 s or less (1 GiB by default), and otherwise a test file. With `--deep`, which is for admins, every store reads all its copies at full speed.

**Deletion.** Apart from surplus copies, a store deletes only what a logged tombstone covers, and then refuses that name, unless a restore lifts the tombstone. The matchmaker refuses
commits and submissions that name it. Nothing is deleted because a list lacks it, so neither clean-up nor a restored backup can
take a committed output. When a task is removed, its one tombstone replaces those of its jobs and attempts, in the log and in the stores.

**Draining.** A draining store is tried last for uploads and does not count as a copy. The stores that stay read and verify their copies of all that it holds,
so they must be of this release. It can be removed once they have, and no store reports a single copy.

**On disk.** Objects up to 512 KiB are appended to shared packs, and all that arrive during one fsync share the next. A larger
one is streamed to a pack of its own. Deleting punches a hole, and an empty pack is removed. `--size` limits the objects' bytes.
The store always leaves 0.5% of the disk free, between 16 MiB and 4 GiB, and room for the matchmakers' log. The scrub reads `--scrub-rate` (50 MiB) a second, and
eight times that from a find until a clean pass.

Limits:

- An object has at most 100,000 files.
- There are two copies by default. If all are lost or damaged before repair has run, the read fails. `tess grid --check` then names the
  task and job until the job is removed or a disk with a copy returns.
- A broken upload starts again from its first byte. After two breaks it goes on where it stopped, if the store has room for it twice and has not restarted. One that sends nothing for a lease (at least 20 s) is ended, which frees its room.
- A store has at most 64 reads and 64 writes out to its disk, or twice its cores if that is more. Others wait their turn.
- Each restart of a store makes every store ask about all of its objects, 1,024 to a request.
- An output too large for any store's free space waits for room for up to `max_wait`. Its job then runs again. If no two stores could hold it even when empty, `why` and `tess grid --check` say so, and each run costs a try.
