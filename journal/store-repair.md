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
