# 1587: a list that is added again never learns of the second copy

**Found by** an independent model tester of the fixes.

**How it showed.** A list was added while the mirror was down, and again with both origins up. With the mirror down once more, a job committed from the other's flipped copy.

**Cause.** The fix of [1464](1464-a-lists-copies-were-unknown.md) skips a file once any origin has stamped it (`catalog.Unseen`).

**Fix.** With several origins, each add of a list asks them all about every file with no adler32.

**Test.** `datasets.TestAListThatIsAddedAgainLearnsOfMoreCopies`.

**Cost.** Up to 10 s for each 20,000 unread files that are added again.
