# 1583: a file that no job has read gets a mirror's old bytes

**Found by** an independent model tester of the fixes.

**How it showed.** In a dataset of over 4 GiB, a file was replaced at the main origin and added again with both up. The main one went down, and a job committed the old bytes of a mirror that tells adler32s. `HOW=first` shows it for a small dataset, whose add reads two different copies.

**Cause.** After [1463](1463-checksum-taken-for-current.md), `Compare` lets a copy with a checksum wait for others only if an earlier entry has a hash. The changed stamp is not asked for, and `CopiesDiffer` is not kept.

**Fix.** A server's checksum excuses no other copy, so the exception and `CompareRequest.whole` are deleted. A list asks for the stamps of unread files too, so a replaced one gets a new entry.

**Test.** `datasets.TestAChecksumExcusesNoOtherCopy`, `datasets.TestAListShowsThatAnUnreadFileWasReplaced`.

**Cost.** Availability: the first read of a file with no adler32 in the catalogue waits for each origin that has had it, even on servers that tell checksums, unless the add compared the copies.
