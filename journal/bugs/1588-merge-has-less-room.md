# 1588: a merge whose parts fit `--disk` has less room than in 0.5.0

**Found by** an independent model tester of the fixes.

**How it showed.** With 8 MB of parts and `--disk 10MB`, a merge that needs 28 MB of scratch got 10, 20 and 40 MB, and failed. In 0.5.0 it got 26, 36 and 56 MB, and committed.

**Cause.** Since the fix of 215, such a merge has the limits of a whole job (`queue/piece.go`). No promise is broken.

**Still open.** No fix was tried, for lack of time. To try: add the parts' size to the disk in this case too.

**Test.** `known-issues/1588-merge-has-less-room.py`, which is expected to fail.
