# Mending a copy during a drain hid that wrong bytes had been read

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A damaged copy was read first, and then copied again. The check passed, and `get` gave the wrong byte.

**Cause.** The first fix of [4954](4954-drain-refuses-its-own-remedy.md).

**Fix.** That was undone.

**Test.** `TestADrainIsNotSatisfiedByALaterCopyOfAFileThatWasRead`.

**Cost.** As in 4954.
