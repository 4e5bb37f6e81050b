# 3129: An export took its own manifest for a stranger's

**Found by** an independent model tester of outputs.

**How it showed.** After a delivered job was removed from the grid, exporting again stopped the delivery.

**Cause.** A manifest could differ only after a retry.

**Fix.** The old manifest stays if the removed jobs' files are still as it lists them. Otherwise the new one replaces it.

**Test.** `TestExportVouchesOnlyForWhatTheFolderHolds`

**Cost.** The store decodes each manifest once (not measured).
