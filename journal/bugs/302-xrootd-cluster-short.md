# 302: XRootD gave short listings

**Found by** an independent model tester of the archives.

**How it showed.** A paused, dropped or unmounted data server, a deeper export, a name that cannot be stat'ed, or a proxy in front gave half a dataset or failed jobs.

**Cause.** The manager's 404 and its present list of servers were trusted, as was `PROPFIND`, which leaves out what it cannot stat. XRootD was known only by a header.

**Fix.** Each data server must itself prove a name missing. The origin keeps the servers that it has seen in a file that the operator edits, and refuses while one is gone or has unknown exports, which a manager cannot be asked for. Each folder is compared with an xroot dirlist. XRootD is also known by its XML.

**Test.** `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`, `archive.TestRealXRootDHidesNothing`.

**Cost.** Three xroot requests for each folder and server, and a stat on each data server for a named file; not measured. Adding a folder now needs the xroot port of a single server too.

**Second fix.** The origin asks for the data servers when it starts and once a lease, and no longer only when it lists. `archive.TestRealXRootDServersAreRememberedBeforeAnyListing` shows it. It costs one `OPTIONS` request, and a few xroot requests a lease.

**Still open.** A server that the manager dropped before the origin first started, or lost its disk. No fix is possible from the cluster's answers: a manager that has dropped one of two servers answers as one that only ever had the other. Refusing every cluster until an operator confirms its servers would stop each sound one at the upgrade. The operator can write the server into `data-servers`.

**Another attempt,** for 0.9, demanded that statement: no folder of a cluster is listed until the operator has added the line `complete` to `data-servers` ([the patch](../stated-roster.patch)).
On a real cluster it refused the short dataset. It refused the sound cluster just the same, and three tests of real clusters failed, as every grid's adds would at the upgrade.
Nor does it end the bug. The operator would confirm a file that tess filled from the same manager, and a server that joins later while it is down, or a disk that left with its mount point, still gives the answers of one that never existed. So it was not kept.

**Remedy.** `dataset add --expect-files N` refuses the short dataset: see [absence](../absence.md#a-data-server-that-was-never-seen-302). `datasets.TestADatasetOfAnotherCountThanExpectedIsNotAdded` shows it.
