# How a store lays objects on its disk

The grid must commit 10,000 outputs a second, each synced on two of three stores: 6,700 objects a second on each. Most are tiny. The
same disk also takes outputs of gigabytes, and a flipped bit in it must not cost more than the other copy can make good.

Three layouts were measured with 128 writers and 100,000 objects (`BenchmarkLayout` in commit 1fc3013; 3 runs on an idle 32-core AMD
EPYC virtual machine with ext4). The two rivals are sketches that only write: they verify nothing and check no tombstone.

| Layout | 200 bytes, objects/s | 32 KiB, objects/s |
|---|---|---|
| A file per object, with an fsync of it and of its folder | 9,700 (9,400 to 10,200) | 6,100 (6,000 to 6,400) |
| Values in Pebble, with its synced log | 124,000 (121,000 to 135,000) | 8,900 (8,500 to 9,400) |
| **Packs with one fsync a group, and an index that has no log** | 21,000 (20,700 to 22,000) | 12,400 (6,400 to 13,000) |

I expected packs to be about as fast as Pebble for tiny objects, and files to be far slower. Both guesses were wrong. Files do well
here, presumably because ext4 groups concurrent fsyncs itself. Packs are six times slower than Pebble, and a profile says why: the
tombstone and write-once checks take more of the single committer's time than the write does. Moving them ahead of the commit is the
next step if a store ever needs more than three times its share of the target.

Packs were chosen before these numbers, for how they fail, and the numbers did not overturn that. With values in Pebble, damage to
the database is damage to the objects, and there is nothing to rebuild it from. With packs the index is only a hint: it is rebuilt from
the records' own headers, and a flipped bit costs the one object that it is in. That the index needs no log is also what keeps a commit to one
fsync. Deleting punches holes, so no live byte is ever copied; the price is that a pack of very small objects frees little until it is empty.
