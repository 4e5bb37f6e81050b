# After a power cut, one store was still not enough for reads

**Found by** an independent model tester of the fixes to restores.

**How it showed.** An idle grid's leader and stores lost power, and the leader and one store returned. `status` exited 75.

**Cause.** The fix of [2392](2392-new-leader-refuses-reads.md) kept the leader's last word only in the store's memory.

**Fix.** The store saves it in its bookmark.

**Test.** `TestAStoreRemembersWhenItWasLedButNotWhatWaitedForItToWake`.

**Cost.** None.
