# A restore believed stores that had been replaced

**Found by** an independent model tester of the fixes to restores.

**How it showed.** The stores were started on other machines under their own names. The old machines came back for a restore, which forgot a committed task though every server ran.

**Cause.** It knew stores only by name.

**Fix.** It waits for each name at each address that a newer directory gives. Of two stores with one name, it believes the one with the later directory. A store that has moved with its folder still answers for its last address.

**Test.** `TestAStoreOnAnOldMachineDoesNotSpeakForItsReplacement`.

**Cost.** None.
