# 1101: a new version gave the old bytes, on a mirror's word

**Found by** an independent model tester of the fixes.

**How it showed.** Files that were added from a list and read, or whose second origin joined later, were replaced at one origin and added again. Jobs committed the old bytes.

**Cause.** An origin with no recorded stamp had no say, so the stamp of the lagging mirror was enough to share the old entry.

**Fix.** A copy that was never compared makes the file doubtful. It shares the entry only if all copies have its hash, and their stamps are then kept.

**Test.** `catalog.TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees`.

**Cost.** Such files are hashed for up to 10 s when added again, and the rest are fetched again, once. Not measured.

**Second fix.** An origin that did not answer when a list was added had no say. Now a file with no adler32 then gets a new entry, whose first read waits for that origin, as in [305](305-rotten-copy-names-hash.md). `datasets.TestAListDoesNotGetOldBytesWhileTheNewAreOutOfReach` shows it. Such files are fetched again, and their jobs wait until the origin is back or drained.
