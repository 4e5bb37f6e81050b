# After 64 edits an unchanged tree was stored again

**Found by** an independent model tester of the fixes; caused by the fix of 606.

**How it showed.** Each submission of an unchanged folder stored 2 MB, where it had stored 5 kB.

**Cause.** The 64 largest packs that matched were offered, and all were earlier versions' that a shared tree may not use.

**Fix.** A shared tree is offered the 32 newest, and the 32 largest of the rest. The fix of 1525 also makes fewer such packs.

**Test.** `TestASharedTreeIsOfferedItsNewestPacksAndItsLargest`.

**Cost.** With over 64 matching packs, one that is neither new nor large is sent again, and is then new.
