# 1581: a list's file got its hash without the origin that was slow

**Found by** an independent model tester of the fixes.

**How it showed.** Two origins shared a flipped copy. A third, with the sound one, was paused during the add only. A job committed the flipped bytes with all three up.

**Cause.** The fix of [1464](1464-a-lists-copies-were-unknown.md) compared the copies of the origins that answered, and logged their hash. With a hash, no read compares copies.

**Fix.** A list's new file is hashed at the add only if every origin that is not drained has answered for it. Otherwise its first read compares the copies.

**Test.** `datasets.TestAListsFileGetsNoHashWhileAnOriginIsSilent`.

**Cost.** That first read needs every origin that was seen with the file. Not measured.
