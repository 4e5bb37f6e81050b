# A late WebDAV move deleted a delivery's manifest

**Found by** an independent model tester of remote storage.

**How it showed.** After a retry, the move that replaced `manifest.json` was delayed until another had done so. When it arrived the manifest vanished, and `wait` still exited 0.

**Cause.** A server that is told to overwrite may delete the target before it finds that the source is gone.

**Fix.** No request overwrites. The old manifest is moved to the first free `.tess-replaced-N`, and stays there, so that a late request finds that name taken. Looking for the source just before the move was tried first, and only narrowed the gap.

**Test.** `TestALateMoveLeavesTheManifest`.

**Cost.** Each replaced manifest stays as a hidden file, and the folder has no manifest between the two moves. An XRootD cluster ignores the refusal to overwrite, so there the old manifest is still deleted, and that request could still be late. That is part of 3127.
