# 3117: With a data server down, dropped outputs were called lost

**Found by** an independent model tester of remote storage.

**How it showed.** Jobs that read them failed for good, though all came back with the server.

**Cause.** The folder's mark, on one server, was taken as proof that a missing file on another was gone.

**Fix.** On an XRootD cluster only a file that is seen to differ is lost. Readers wait for one that is missing.

**Test.** `TestAFileThatAClusterLacksIsNotCalledLost`

**Cost.** Readers of a file that really was deleted from a cluster wait too, and are told both causes.
