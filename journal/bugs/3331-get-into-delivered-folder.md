# `get` into a delivered folder replaced its manifest

**Found by** an independent model tester of options in pairs.

**How it showed.** `wait` later said that the task was not delivered.

**Cause.** A delivered folder has the mark that `get` leaves, and `get` with patterns writes a manifest of only the files that match.

**Fix.** `get` with patterns refuses a folder of the task that has outputs, and no record of a fetch. Without patterns it writes the same manifest, and notes in its record that the folder was delivered. At first it did not, so a later `get` with patterns still narrowed the manifest.

**Test.** `TestGetLeavesADeliveredManifestAlone`.

**Cost.** None.
