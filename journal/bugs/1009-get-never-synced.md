# A power cut after `get` emptied its outputs

**Found by** an independent model tester of the clients.

**How it showed** Seconds after `get` and `rm` had succeeded, a power cut left each output with 0 bytes.

**Cause** Files were renamed into place and never synced.

**Fix** Each file is synced before it gets its name, as are those that an earlier `get` left. Then their folders are, and last the manifest and the folders above it.

**Test** `TestAFileIsOnTheDiskBeforeItsName`.

**Cost** A sync for each file and folder. Not measured. Pilots do not sync.
