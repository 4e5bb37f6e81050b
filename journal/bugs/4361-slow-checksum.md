# A slow checksum made a delivery begin again for ever

**Found by** an independent model tester of the operators' tools.

**How it showed.** Under a lease of 20 s, a server took 25 s over a file's checksum. The file was sent again every 20 s.

**Cause.** An order is cancelled after a lease with no progress.

**Fix.** That wait counts as progress for up to a minute. So do the sync of a file and the joining of its parts on S3, for a second for each 4 MiB.

**Test.** `TestTheWaitForAChecksumCountsAsProgress`. The other two waits have no test.

**Cost.** A destination that hangs at one of those steps is noticed later.
