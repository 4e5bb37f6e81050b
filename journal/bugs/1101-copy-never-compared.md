# 1101: a new version gave the old bytes, on a mirror's word

**Found by** an independent model tester of the fixes.

**How it showed.** Files that were added from a list and read, or whose second origin joined later, were replaced at one origin and added again. Jobs committed the old bytes.

**Cause.** An origin with no recorded stamp had no say, so the stamp of the lagging mirror was enough to share the old entry.

**Fix.** A copy that was never compared makes the file doubtful. It shares the entry only if all copies have its hash, and their stamps are then kept.

**Test.** `catalog.TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees`.

**Cost.** Such files are hashed for up to 10 s when added again, and the rest are fetched again, once. Not measured.

**Still open.** An origin that does not answer when a list is added has no say.
