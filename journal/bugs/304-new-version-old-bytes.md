# 304: a new version gave the old bytes

**Found by** an independent model tester of the archives.

**How it showed.** After a swapped link, a kept date, a write in the same second, an equal adler32, a lagging mirror or a restore, a file that was added again shared the old entry or was read from the old copy.

**Cause.** Stamps lacked the inode, and on XRootD the change time. An adler32, or the lack of a hash, passed for proof. A new entry named every origin that had the size.

**Fix.** A second stamp has the inode and every copy in a cluster, and a first read waits for the archive's clock to tick. The gated `proven_append` shares an entry that may have been read only on a sound stamp or a fresh hash. It records origins that lag, which may not name the hash. The first stamp is unchanged, so files stay warm across the upgrade.

**Test.** `catalog.TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees`, `datasets.TestEachVersionGivesItsOwnBytes`, `archive.TestADirectoryTellsFilesOfOneSizeAndDateApart`.

**Cost.** A logged command and `Archive.Hash`. From a server that tells only size and date, files that are added again are hashed for up to 10 s, and the rest are fetched again. A first read of a fresh file on XRootD takes 1 s longer.

**The rest, numbered 3223.** An entry of 0.5.0 has no inode. At its first add afterwards it is hashed again if that fits in the 10 s, and at first it otherwise stayed warm on its old stamp.
The leader now gives any file whose doubt it could not settle a new entry, so it is fetched again. `catalog.TestAFileThatWasSwappedUnderAnOldStampGetsANewEntry` shows it.
