# 1102: after a chmod, the mirror was taken to lag

**Found by** an independent model tester of the fixes.

**How it showed.** After a chmod or a disk move at one origin and another add, the other origin's equal copies were refused.

**Cause.** The fix of 304 took any change of a stamp for new content.

**Fix.** A file whose mirror seems to lag is hashed at all origins, and if they agree none lags. Nor does one whose copy is known to have the hash that the new entry turns out to have.

**Test.** `catalog.TestAMirrorLagsOnlyWhileTheBytesMayDiffer`, `catalog.TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees`.

**Cost.** Up to 10 s for an add while a mirror seems to lag.

**Still open.** A file that was not hashed in that time needs the changed origin for its first read: nothing else can tell a chmod from new bytes.
