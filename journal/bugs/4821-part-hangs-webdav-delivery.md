# A leftover part kept a WebDAV delivery from ending

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store was killed while it delivered to SeaweedFS. Every file arrived, and `wait` never ended.

**Cause.** That server deletes only empty folders, which tess allowed for only on XRootD.

**Fix.** Whatever the server, a folder whose deletion is refused is emptied entry by entry.

**Test.** `TestPartsAreTidiedOnAServerThatDeletesOnlyEmptyFolders`.

**Cost.** None.
