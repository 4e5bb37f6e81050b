# A retirement trusted a key that a server had not saved

**Found by** an independent model tester of the operators' tools.

**How it showed.** A cache whose disk was full during a rotation was refused for good after its next restart.

**Cause.** A failed save was not repeated, and the server reported the key in its memory.

**Fix.** It repeats the save with each report, and reports the key on its disk.

**Test.** `TestAKeyIsRetiredOnlyOnceEveryServerHasSavedTheNext`.

**Cost.** `key retire` waits while a server cannot write its folder, as it does while one is down.
