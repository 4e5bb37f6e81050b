# 1588: a merge whose parts fit `--disk` has less room than in 0.5.0

**Found by** an independent model tester of the fixes.

**How it showed.** With 8 MB of parts and `--disk 10MB`, a merge that needs 28 MB of scratch got 10, 20 and 40 MB, and failed. In 0.5.0 it got 26, 36 and 56 MB, and committed.

**Cause.** Since the fix of 215, such a merge has the limits of a whole job (`queue/piece.go`). No promise is broken.

**Fix.** A merge that has run out of disk gets twice its parts beside its disk for its last try: here 10, 20 and 56 MB. Earlier tries ask for no more than the whole job would.

**Test.** The queue's story `merge-room`.

**Cost.** That last try fits fewer pilots, as in 0.5.0, and waits if none is so large.
