# 8391, 8393 and 8394: an origin was taken to lack a file because tess had only seen it elsewhere

**Found by** an independent model tester, in a check of the fix of [6102](6102-drain-passes-while-disk-is-away.md). Release 0.9.0 has all three.

**How they showed.**

- 8391: an archive moved a second time, and the disk of the origin that had taken it over was away during its drain. The check passed, and the only sound copy went with that origin.
- 8393: a file that had been added at one origin of two moved to the other, and then to a third, where the copy went wrong. With no further fault, the drain passed and a read gave the wrong bytes.
- 8394: a file of a list was first read at a damaged mirror while the first origin's disk was away. When it came back nobody compared it, and `tess get` gave the wrong result.

**Cause.** The catalogue says where a file was when it was listed or hashed. That was taken to say where it is not, even when the origin that it names no longer had it.

**Fix.** An entry's list of origins limits a drain's comparison only while one of those that stay still lists the file. A leaver's missing folder is no answer while no origin that stays has shown a good copy. And an origin that was expected at a first read, and left out, stays expected until it answers. Expecting all that were left out was tried, and held up sound drains after an upgrade. In each case `tess admin forget` ends the wait.

**Test.** `datasets.TestADrainWaitsForTheDiskOfAnOriginThatTookAFileOver`, `TestADrainComparesAFileThatWasAddedAtAnotherOrigin` and `TestAnOriginWhoseDiskWasAwayAtAListedFilesFirstReadStillHasItsSay`.

**Cost.** If a dataset has a file that is lost or damaged everywhere, the drain of an origin that never had its folder needs one `tess admin forget ORIGIN .`. So does the drain of one that joined between a list's addition and its first read and lacks the folder, and until then it is asked about that file every ten leases.

**Still open.** An unread file that only a user's list names, and that no origin shows, holds up no drain. If it lies on the leaver's disk that is away, it goes with that origin.
