# 3109: An export mixed its files with other results

**Found by** an independent model tester of outputs.

**How it showed.** A folder with job folders copied by hand was accepted, and a sum over it was 402 in place of 2.

**Cause.** Any folder without a mark was claimed.

**Fix.** The first claim lists the folder, at every kind of destination, and stops at a manifest or at any file in a numbered folder.

**Test.** `TestExportVouchesOnlyForWhatTheFolderHolds`, and the listing in each destination's test. `TestDelivery/overwrites_nothing` now expects this refusal first, and then makes its old checks in a marked folder.

**Cost.** One listing for each delivery. A WebDAV server without PROPFIND takes only new folders.
