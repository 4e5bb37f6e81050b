# A folder that was swapped on a network's disk looked empty

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A site pointed its `--mount` at a new version and removed the old one. A running job found no files there, and committed.

**Cause.** The pilot watched for that only on local disks, since a look at a network's may hang.

**Fix.** It now looks at those too, whenever a run's work is taken and before a sandbox is used again. If the disk gives no answer in a minute, the run is discarded. The root of such a disk cannot be replaced, so it is still not looked at.

**Test.** `TestAFolderThatIsReplacedOnANetworksDiskOutdatesASandbox`.

**Cost.** A run that ends while such a disk hangs is lost, even if it has not used the disk. Speed is not measured.
