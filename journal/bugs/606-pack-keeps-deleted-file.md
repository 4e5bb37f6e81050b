# A deleted secret stayed readable in a later version's packs

**Found by** an independent model tester of the known limits.

**How it showed.** After a file was deleted, the software added again and the first version removed, a member of the owner's group read the file from the second version's packs.

**Cause.** A tree pointed into any earlier pack that held some of its chunks, and its readers get whole packs.

**Fix.** Software, images and sent files that are not private use only packs of which every chunk is theirs. To keep edits cheap, small files are packed apart from large ones, and a small edit travels in the index. What a client of 0.5.0 stores is as it was. A retry or a merge that replaces a sent file keeps the packs of the task that it is made from, whose readers it has.

**Test.** `TestASharedTreesPacksHoldNothingElse`, `TestEditsOfASharedTreeSpareItsLargeFiles`.

**Cost.** A change or deletion sends the rest of its pack again, and that counts in the quota while both versions are kept: for a tree of up to 16 MiB, all its large files or all its small ones; in larger trees up to 128 MiB a pack, or a 24th of the tree. With 1 MB of sources beside 8 MiB of data, the first edit of a source sends 1 MB and the next ones under 32 KiB. Up to 256 KiB of small files are sent with each index. No format changes.
