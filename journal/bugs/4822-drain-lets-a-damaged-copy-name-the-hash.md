# During a drain, a damaged copy gave a file its hash

**Found by** an independent model tester of the operator's tools.

**How it showed.** The old origin was drained, and was slow to begin a file. A job committed the new copy's wrong byte, the check passed, and the sound origin was removed.

**Cause.** A draining origin had no say in a first read, and the drain then compared the new copy with its own hash.

**Fix.** A first read waits for a draining origin that is reading its copy. One that is down or whose archive fails is still done without, since that is what an operator drains it for.
The hash's log entry therefore names the origins that were draining, as one more stamp, and their drains compare their copies with it.

**Test.** `TestADrainingOriginThatIsReadingItsCopyIsHeardOut`, `TestADrainComparesAFileThatWasFirstReadWithoutItsOrigin`.

**Cost.** An origin whose archive hangs must be stopped as well as drained. Files that are first read during a drain are read again at that origin, and it cannot be removed while it runs and fails to give them.
