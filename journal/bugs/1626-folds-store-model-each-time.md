# A cross-validation stores its model for every task

**Found by** an independent model tester of the fixes; the fix of 606 caused it, and that of 1525 is incomplete.

**How it showed.** Each task sent one model and all folds but one. 16.5 MB of different bytes passed a quota of 100 MB at the seventh task. 0.5.0 takes all 15.

**Cause.** `filetree/pack.go` packs all evicted chunks together, so the model is evicted again with each fold that is left out.

**Why it is open.** It was found in the round's last hour, and no fix was tried. It needs another rule for packing. The submission is refused with its cause, and nothing is lost.

**Test.** `known-issues/1626-folds-store-model-each-time.py`, which is expected to fail.
