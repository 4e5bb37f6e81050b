# A delivery to S3 over a slow link began again for ever

**Found by** an independent model tester of the operators' tools.

**How it showed.** An output of 33 MB, at 10 Mb/s under a lease of 20 s, had sent 293 MB after four minutes and was not delivered.

**Cause.** Progress was counted as the parts were read into memory, and not as they were sent. After a lease without any, the leader cancelled the order.

**Fix.** Sending counts as progress.

**Test.** `TestAnUploadToS3ShowsProgressWhileItIsSent`.

**Cost.** None.
