# After a restart, a grid of one matchmaker cannot remove two lost stores

**Found by** an independent model tester of the fixes to restores. **Open.**

**How it showed.** Two stores of three were lost, the matchmaker restarted, and two new stores joined. The removal was refused, since the new ones were still counting, and users waited for the removal.

**Cause.** By reading, a store counts only once it has the tombstones, and the leader tells none while the silent stores could show that its disk is old.

**Fix.** None was built. Tombstones from a disk that may be old could delete sound outputs. Adding matchmakers until there are three ends the wait.

**Test.** `TestASoleMatchmakerThatHasRestartedCanRemoveTwoLostStores` is expected to fail.

**Cost.** None.
