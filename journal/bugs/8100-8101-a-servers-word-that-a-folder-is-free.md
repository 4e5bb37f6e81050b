# 8100 and 8101: a server's word that a folder was free

**Found by** an independent model tester of the connectors, with real XRootD servers.

**How they showed.** In 8101, a server's disk was not mounted. A task was delivered under the mount point, and the stores dropped their copies.
In 8100, the data server that had a task's folder was down. A second task took that folder, and the only copies of the two were mixed.

**Cause.** A claim took "no such file" for proof. Only a folder on the stores' machines was guarded against an empty mount point.

**Fix.** A store says when it cannot tell: the destination's top shows nothing at all, or the destination is a cluster. The leader's log then decides.
An empty top makes a delivery wait if any task has been delivered at that `url`, or if a store remembers one (8351). A cluster's folder is refused while another task has a delivery in, within or around it.
The stores put `.tess-destination` at a server's top if they may, so that deleting every delivered folder does not look like a missing disk. They do not require it, since they are often confined to folders below.

**Tests.** `e2e.TestNothingIsDeliveredUnderAServersEmptyMountPoint` and `TestAClusterIsNotBelievedThatATasksFolderIsFree`.

**Cost.** Two more requests for each new folder, and on a cluster one pass over the log's tasks. To reuse a folder on a cluster, its owner must first give up the old delivery or remove that task.

**What is left.** A disk that is mounted below a server's top is not guarded, and nor is a mount point with anything in it. A store that has not been redirected since it started does not know a cluster for one. The log cannot speak for a task that has been removed.
