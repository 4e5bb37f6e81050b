# After a restart, a grid of one matchmaker could not remove two lost stores

**Found by** an independent model tester of the fixes to restores.

**How it showed.** Two stores of three were lost, the matchmaker restarted, and two new stores joined. The removal was refused, since the new ones were still counting, and users waited for the removal.

**Cause.** A store gave no count until it had the tombstones, and the leader tells none while the silent stores could show that its disk is old.

**Fix.** A store needs the tombstones only to judge copies that it has dropped, so one that has dropped none counts at once.

If some outputs had both copies on the lost stores, the removal is still refused, as it should be, and the `tess rm` that it asks for waits like any other change. The way out is the usual one for a lost disk: start each store with an empty folder. Both refusals now say so. On processes, `rm` and `submit --wait` then worked at once.

**Test.** `TestASoleMatchmakerThatHasRestartedCanRemoveTwoLostStores`.

**Cost.** None.
