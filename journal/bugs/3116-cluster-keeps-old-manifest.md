# 3116: After a retry, an XRootD cluster served the old manifest

**Found by** an independent model tester of remote storage.

**How it showed.** Two data servers held different manifests, and half of the reads said `complete: false`.

**Cause.** A move replaces a file only on the server that has its source.

**Fix.** On a cluster the old manifest is deleted once the new one is whole, just before the move. The manager chooses where a part goes, so it cannot be put beside the old one.

**Test.** `TestRealXRootDClusterKeepsNoReplacedFile`

**Cost.** The folder has no manifest for a moment, and a deletion that is delayed past a later replacement would leave it without one.
