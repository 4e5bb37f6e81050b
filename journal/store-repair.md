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

**With 14M objects** ([figures](../docs/reference/performance.md#repair-among-14m-objects)) a quiet hour asked nothing, an hour with 12 new single copies asked 24 questions, and the slowest was mended in 1.2 s, during a survey. On the way:

- Filling the disks by `Put` would have taken 20 to 30 minutes on 4 cores, with no one cost over a fifth. Writing packs and letting each store index them takes 7, and times a rebuild too.
- The first runs mended in 0.01 s, with the counter of copies at 0. The benchmark froze the other stores during an upload, and they kept the object when they woke. It now makes their disks fail, and checks that there is one copy.
- Freezing them 20 times in a row counted as being away for two leases, which started a survey and 8,500 needless copies.
- By reading, not from the run, whose objects are tiny: the backlog's loop waited for a batch's copies, so one copy of 100 GB held up every new single copy. A test with one stalled copy showed it. Entries are now taken until their own copy ends.

A restart still costs a survey: 56M questions, 6 GB and three minutes at that size. Telling a restart from a rollback without one needs a counter that peers remember for each receipt; that is the next step if stores reach hundreds of millions.

**Tombstones.** Trimming what every store has acknowledged is the usual way, and is wrong here: a store that returns with an old disk would keep deleted objects, and repair would spread them.
Curing that means deleting on absence. But names are hierarchical, so a removed task's tombstone covers all those of its jobs and attempts, and those can go whoever has read them.
What is left is one for each task and upload.

## The full-store test that never saw the check pass

The test fills three stores of 10 MB with two copies of 25 outputs of 0.4 MB. Repeating it eight times at once on a busy machine showed two causes, both the product's:

- Placement ignored room. A store that was avoided for a moment after its restart left the others with up to 22 of the 25 outputs. At 23 a store is "nearly full", objects never move,
  and the check fails for good. The test began while stores were still starting, since the check passed on stale reports ([the check](grid-check.md)). I saw 22, and not 23 itself.
- In 7 runs of 8, single copies were still reported 6 s after they had been mended: the count stood until the next whole survey, a lease later at best.

A store now leaves an object to the others if it would pass 90% and two of them would not. With that and the backlog, 8 runs of 8 passed, with at most 20 outputs on a store. The test is unchanged.
