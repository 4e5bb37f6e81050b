# 1587: a list that is added again never learns of the second copy

**Found by** an independent model tester of the fixes.

**How it showed.** A list was added while the mirror was down, and again with both origins up. With the mirror down once more, a job committed from the other's flipped copy.

**Cause.** The fix of [1464](1464-a-lists-copies-were-unknown.md) skips a file once any origin has stamped it (`catalog.Unseen`).

**Still open.** No fix was tried, for lack of time. To try: ask again while the file is unread and some origin has not stamped it.

**Test.** `known-issues/1587-list-again-rot.py`, which is expected to fail.
