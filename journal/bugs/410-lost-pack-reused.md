# Software whose pack was lost was acknowledged again

**Found by** an independent model tester of the commands.

**How it showed** After the stores had lost a pack, adding the same folder sent nothing and gave a version that no job could use.

**Cause** The client trusted the pack's table in `~/.cache/tess`, and asked no store.

**Fix** A pack is reused only if a store gives its manifest. Otherwise its chunks are sent again. Large sent files and images share the code.

**Test** `TestSoftwareWhosePackWasLostIsStoredAgain`.

**Cost** One request for each pack that may be reused, 16 at a time. Not measured.
