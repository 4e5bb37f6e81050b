# An origin could be removed while only it had some files

**Found by** an independent model tester of the operator's tools.

**How it showed.** `node remove` passed though the check named such a file. The check then passed too, and a new dataset lacked the file.

**Cause.** Only a store's removal was guarded.

**Fix.** The removal of an origin that is up makes the check of a drain, and is refused if that fails. One that is down can still be removed, since its archive may be lost for good.

**Test.** `TestADrainChecksACopyAgainstItsChecksum`.

**Cost.** To give up an origin's files, stop it first.
