# A draining origin of 0.7.0 failed the check for a file that was replaced everywhere

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A listed file with an adler32 had been replaced at both origins. The check said to copy it again, for good.

**Cause.** Release 0.7 gives a copy's hash whatever its checksum, while the upgraded origin gave none for the same bytes.

**Fix.** After such an answer the origins that stay are asked for their plain hashes too.

**Test.** `TestAnOldOriginCanBeDrainedOfAFileThatWasReplacedEverywhere`.

**Cost.** Such a file is read twice.
