# With three origins, a drain did not read the copy that stayed

**Found by** an independent model tester of the operator's tools.

**How it showed.** A mirror's copy was damaged after the file's first read. The check passed, and the sound origin was removed.

**Cause.** A file whose entry named its origins was passed over once it had a hash, however long ago the copies had been compared.

**Fix.** Every file is read where it is to stay, as the manual says.

**Test.** `TestADrainReadsACopyThatWasComparedLongAgo`.

**Cost.** Such a drain reads all those files once.
