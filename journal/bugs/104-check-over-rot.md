# The check passed over a rotten copy

**Found by** an independent model tester of the known limits.

**How it showed.** One bit flipped, `tess grid --check` passed, the other holder got a new disk, and the output was gone. A drain could end the same way.

**Cause.** Stores counted copies by their indexes. Only the scrub read them, and it rests between passes.

**Fix.** A check that finds nothing else has each store read its disk, past the page cache, and waits for that. A small store (20 s of its scrub, 1 GiB by default) reads every copy; with `--deep` every store does. During a drain the stores that stay read their copies of all that the leaver holds, whatever their size.

**What a plain check leaves out.** Without `--deep` a large store only probes its disk: reading 100 TB before each restart of a rolling upgrade would take days. No step of the guide loses an output for that. A restart, an upgrade and a move keep the folder. Retiring reads the copies that stay, and replacing a working disk waits for `--deep`.
A store that is down is removed only after the repair, which reads and verifies each copy that it sends. A lost disk is gone before any check. No check can see damage that comes after its reading.

**Test.** `TestAStoreThatHasReadForACheckHasFoundItsBadCopies`, `TestADrainVerifiesTheCopiesThatStay`, `TestTheCheckDoesNotPassOverABadCopy`.

**Cost.** A passing check reads up to 1 GiB on each small store. A drain reads as much as it sends, and starts over if a store restarts; the stores that stay must be of this release. New optional fields in the protocol. Times are not measured.

**Remedy.** With `settings.copies: 3` the output survives both faults: see [surplus copies](../surplus-copies.md#a-third-copy-104). `store.TestThreeCopiesAreMadeAtOnceAndKept` shows it.

**Second fix.** A store that finds a bad copy tells the others, since its disk is the likeliest to fail next. Each reads its copies of all that this store holds, and a large one fails the check until it has.
A plain check also names the stores whose copies it has only counted. `store.TestDamageOnOneDiskHasTheOtherCopiesOfItsObjectsRead` shows both, and `matchmaker.TestACheckNamesTheStoresThatItHasNotRead` the warning.
One bad bit now costs the other stores a reading of as much as that store holds, at full speed, and at most a tenth of their time if it goes on. That is not measured.

**Ended** by making [three copies](../three-copies.md) the default. `TestByDefaultAnOutputOutlivesUnseenDamageAndALostDisk` shows it. With two copies, a damaged one still looks sound until it is read, which now takes a week at most.

**Third fix.** With two copies, a store now reads itself daily, as far as 50 MiB/s for each disk allows, and never more slowly than before. A pass over 40 TB on 12 disks takes a day instead of a week, and one over 12 full disks of 18 TB four days.
The expected loss to unseen rot falls in the same ratio. These times are computed, not measured, and `store.TestWithTwoCopiesTheScrubIsAsFastAsItsDisksCanSpare` checks the rates.
What is left cannot be fixed with two copies: a disk that is lost before the next pass still takes the outputs whose other copy has rotted. [By our estimate](../three-copies.md), far more go to a second disk's failure during a repair.
