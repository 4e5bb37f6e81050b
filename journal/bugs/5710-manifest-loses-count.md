# 5710: a damaged manifest hid a database's keys, and they came back over newer ones

**Found by** `simgrid.TestSeeds`, seed 20153, after rot on a store. **Fixed.**

**How it showed.** The store panicked in a compaction, on two keys with the same name and sequence number. Both tables stay on the disk, so a new start can meet them again.

**Cause.** Each of Pebble's manifests begins with a list of the tables, and only its second record has the count of writes. Pebble takes a damaged record for a torn tail.
So damage in the second leaves all the tables, and a count that starts again. Every old key is then newer than the present, and is hidden until the count passes it. From then on it hides what was written since.

A matchmaker takes the count from its write-ahead log. If that is lost too, its database looks empty, and passes the checks for gaps. Its old state then comes back by itself.
A test showed that at the disk's level. No seed showed it on a grid, where it could have given wrong answers. The existing test of damage spoils one file at a time, and compares only at the start.

**Fix.** `pebbleio.Open` refuses as corrupt a database that has a table with a number which it has yet to give out. A store then rebuilds its index from the packs, and a matchmaker copies the others.
A database that an earlier release has already written to in that state is found only if its count is still behind.

**What failed.** My first tests passed without the fix, three times. A compaction had set the old numbers to zero, and then a log that the test had removed came back with the simulated crash.

**Test.** `TestAFlipAnywhereInTheIndexsManifestCostsNothing`, which gives the same panic without the fix, and `TestKeysThatADamagedManifestHidesNeverComeBack`.

**Cost.** One list of the tables in memory and one empty write, at each start.
