# A drain took a copy of the right size for the file

**Found by** an independent model tester of the operator's tools.

**How it showed.** An archive was copied to a new origin with one file damaged. The old origin was retired, and a job committed from the damaged copy.

**Cause.** Only origins that had a file when it was added were ever compared, and the check went by size.

**Fix.** For a file with no adler32, the check during a drain has the staying origins hash their copies. One must match the logged hash, or else what the draining origin has. Files that have been read are also compared in the background when an origin joins.

**Test.** `TestADrainComparesTheCopiesOfAnOriginThatJoinedLater`.

**Cost.** The check fails until those files have been read at both origins, and a new leader begins again. A file with an adler32 is still judged by its size: a bad copy of it cannot be served, but is found only by its first reader.
