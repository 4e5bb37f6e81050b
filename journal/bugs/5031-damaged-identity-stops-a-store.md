# A store with a damaged identity file needed a human

**Found by** an independent model tester, by reading.

**How it showed.** The store exited, saying that its folder was empty, though it held all its outputs. Release 0.8 joined again by itself.

**Cause.** A damaged identity counts as none, and a folder with none counted as empty.

**Fix.** Only a folder that has no such file is empty. One with a damaged file is judged as any folder that has run: it is let in unless it has come out from under its mount.

**Test.** `TestAStoreWhoseIdentityIsDamagedJoinsAgainByItself`.
