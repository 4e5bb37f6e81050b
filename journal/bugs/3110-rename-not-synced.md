# Files were renamed with no sync of their folder

**Found by** an independent model reviewer of the design, by reading.

**How it showed.** It was not seen on a grid. A power cut could undo a backup that had been called saved, a server's identity, a relay's ledger, or a job's newest save after the one before it had been removed.

**Cause.** `renameio` syncs a file before it renames it, but not the folder afterwards. Of fifteen files that used it, one synced the folder itself. A server's own folder was made with no sync of its parent.

**Fix.** `platform/durable` writes, renames and makes folders, and returns only when the names are on the disk too. All users of `renameio` go through it.
A file system that cannot sync a folder is not refused, since nothing more can be asked of it.

**Test.** `durable.TestWhatWasWrittenOutlastsAPowerCut` keeps only the bytes and names that were synced, and reads the file from those. That is a model of a power cut, and no real one was made.
`TestRenamesAreDurable` forbids other renames, but for a list of those whose loss costs nothing.

`checkpoint.TestASaveAndItsNameAreOnDiskBeforeTheLastIsDeleted` covers saves, and the parts and parked outputs, which had not been synced at all.

**Cost.** One more sync for each such write, and two for each part.
