# A retry called a folder complete that had lost jobs

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a move to an early copy and a retry, `wait` said that 6 jobs were delivered, and the folder had 2. A purge before a retry did the same.

**Cause.** A retry delivers only its own jobs, and then writes the whole manifest.

**Fix.** [4510](4510-stale-copy-of-a-destination.md) refuses that move. Before it writes the manifest of a retried task, the store also looks for every file that it lists. If one is gone the delivery stops, and says to export again.
To deliver all the jobs again was rejected: it would read the whole folder at each retry, and wait for ever for a sole copy that is gone.

**Test.** `TestARetryDoesNotCompleteAFolderThatHasLostAJob`.

**Cost.** One request for each file of a retried task. On an XRootD cluster the delivery waits instead, since a data server may be down.
