# 8005: a file that was wrong for a moment failed jobs for five leases after it was whole

**Found by** an independent model tester.

**How it showed.** A file was empty while `cp` put it back, and one job met that. 20 s after it was whole, another user's job failed for good with "has 0 bytes".

**Cause.** The origin refused a replica that it had set aside for five leases, without a look at the archive.

**Fix.** The verdict keeps the size and stamps of the replica that it is about. Once the archive shows others, the file is read again.

**Test.** `origin.TestAReplicaThatWasSetAsideIsReadAgainOnceItHasChanged`.

**Cost.** One listing of the file for each request that is refused.

**Still open.** A replica that is mended with the same size on a server that gives no stamps waits out the five leases, as does one that was refused because another origin's copy differed.
