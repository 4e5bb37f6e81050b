# A file sent with every task was stored for each

**Found by** an independent model tester of the fixes; caused by the fix of 606.

**How it showed.** Tasks that each sent one 12 MB model and 300 kB of their own each stored 12.3 MB, and the quota refused the ninth.

**Cause.** The model was packed with each task's own file, so no later task could use the pack.

**Fix.** Chunks that come from a pack which could not be used are packed apart from new ones.

**Test.** `TestWhatEveryTaskOfASweepSendsIsStoredTwiceAtMost`.

**Cost.** The common file is stored twice. A tree may make twice as many packs.
